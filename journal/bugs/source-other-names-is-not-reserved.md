# source-other-names-is-not-reserved

- **Found by** an independent check of the fixes to names, which a model ran.
- **How it showed.** `sync --source other-names` ended another feed's suspension.
- **Cause.** Only `kept` was reserved.
- **Fix.** The API refuses both. A catch-up doesn't go through it.
- **Test.** `TestNoLoadMayTakeTheStoresOwnSource`.
- **Cost.** A feed of that name must take another.
