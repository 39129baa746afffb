# deletion-that-overtakes-its-document-is-forgotten

**Found by** a model.

**How it showed.** A deletion was loaded, with `--allow-unknown`, before the line that brought its document. That was served for good. So it was after a line without text.

**Cause.** An id without a document had no record.

**Fix.** [The gate](../one-gate-for-feeds.md) gives such an id a placeholder, and retracts or dates that.

**Test.** `TestWhatOvertakesADocumentIsRemembered`.
