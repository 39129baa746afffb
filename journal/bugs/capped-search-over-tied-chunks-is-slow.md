# A capped search over tied chunks is slow

Open. A follow-up of leads, which a model ran, found it. Each pass over a shard settles only a few documents, so the work is quadratic.
Larger passes [were tried](../leads-of-the-index.md). The fix is to apply `max_per_document` inside each engine, and has not been built.
