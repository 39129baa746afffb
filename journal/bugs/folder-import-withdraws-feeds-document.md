# A folder's import withdrew a feed's document

- **Found by** the follow-up of leads, which a model ran.
- **It showed** every night, after a feed had loaded a document under a deleted file's id.
- **Cause.** The new version kept the withdrawn record's origin.
- **Fix.** It is a file's only while the file is there. A file that was deleted while wholly retracted leaves no sign of that, so its id stays a file's.
- **Test.** `TestAFeedTakesOverTheIDOfAFileThatHasGone`.
- **Cost.** None.
