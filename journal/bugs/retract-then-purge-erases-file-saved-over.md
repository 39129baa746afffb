# retract-then-purge-erases-file-saved-over

Found by an independent check of purges and moved clauses, which a model ran.

**How it showed.** A retraction of an old name reached the letter that had been saved over its file. A purge then erased that letter's history.

**Cause.** Any retraction counted as leave to erase, even one that a guess had made.

**Fix.** Only `also` in the purge does. The retraction's answer names the letter. See [asking before erasing](../asking-before-erasing.md).

**Test.** `TestAPurgeErasesNoLiveDocumentByAGuess`.

**Cost.** New fields in two requests and one response.
