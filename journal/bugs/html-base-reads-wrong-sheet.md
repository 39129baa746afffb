# A page's `<base>` was ignored

- **Found by** an independent check of the connectors, which a model ran.
- **It showed** as a note served though a linked sheet hides it.
- **Cause.** Links were resolved from the page.
- **Fix.** They are resolved from a local base.
- **Test.** `TestStyleSheetsAreFoundFromAPagesBase`.
- **Cost.** None.
