# A PDF's spaced letters are served one by one

Open. A follow-up of leads, which a model ran, found it. A word whose letters stand a space apart is served as "E X C L U D E D", so a search for it misses it.
Nothing in the file tells those gaps from spaces, and [no fix was tried](../leads-of-the-gateway.md#spaced-letters).
