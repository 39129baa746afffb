# Bare numbers in `where` and in lists were rounded

- **Found by** an independent check of the index, which a model ran.
- **It showed** as `eq` missing a document's own 1234567890.123456789, and a list's 1200.50 coming back as 1200.5.
- **Cause.** Both passed through a float64.
- **Fix.** A list's numbers keep their digits, as `metadata`'s do. In `where`, one that a float64 doesn't give back is refused, with the advice to quote it.
- **Test.** `TestNoBareNumberIsRoundedInSilence`.
- **Cost.** A JSON search with `where` is parsed twice. MCP's library decodes numbers before Picket sees them, so there such a number must still be quoted.
