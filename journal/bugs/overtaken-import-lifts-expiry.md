# An overtaken import lifted an expiry

- **Found by** the check of imports, which a model ran.
- **It showed** when Monday's import stalled, Tuesday's expired a document, and Monday's went on.
- **Cause.** Files were dated once, at the start.
- **Fix.** A load names the history that dated it, of its source or its root. If that has changed, it is stale.
- **Test.** `TestAFeedThatIsOvertakenPostponesNoExpiry`, and `TestALoadThatIsOvertakenIsStale`.
- **Cost.** One more read a batch. Of two imports of one source that overlap, the first postpones no expiry, and exits with 1 if it tried.
