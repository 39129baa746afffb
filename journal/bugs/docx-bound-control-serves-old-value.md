# A bound control served its old value

- **Found by** the check of file readers, which a model ran.
- **It showed** as "Accepted" where readers see "Declined".
- **Cause.** The binding was ignored.
- **Fix.** A text or choice that differs from its data is left out with its sentence. See [the options](../what-a-reader-sees.md).
- **Test.** `TestWordLeavesOutAValueThatIsOutOfDate`.
- **Cost.** None.
