# A confined key couldn't add a namesake of a retracted file that had gone

**Found by** an independent check of confined keys, run by a model.

**How it showed.** Each import failed, and said that text had moved. No question was listed, so only an unconfined key could end it.

**Cause.** A new file that may be a vanished one takes its retraction by naming it in `moved_from`, which a confined key could not do for another's file.

**Fix.** A load of files may name a retracted file there. That only restricts the key's own file, which is held back as a question, as with any other key.

**Test.** `TestAConfinedKeysNamesakeOfARetractedFileIsAQuestion`, which also checks that a served file, or a feed's line, is still denied.
