# A folder's import withdrew a feed's document at a retracted file's id

- **Found by** a check of the fixes to what a load owns, which a model ran.
- **It showed** when a file was retracted and deleted, a feed took its id with `--reinstate`, and the folder was imported again.
- **Cause.** A retracted document is never withdrawn, so the id still passed for the file's.
- **Fix.** Loads and plain puts know the deletion by the cut that it recorded. A flag set by withdrawals was tried first, but no import withdraws a retracted file.
- **Test.** `TestAFeedKeepsItsDocumentAtTheIDOfARetractedFileThatHasGone`.
- **Cost.** None. A file whose deletion made no cut, as under 0.1.2, stays the owner until an import makes one.
