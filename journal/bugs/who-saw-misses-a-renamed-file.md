# `audit who` missed a renamed file

An independent check of the operator's reports, run by a model, found it. It said that nobody saw a file that had been read under its old name.

**Cause.** It compared only the id that it was given.

**Fix.** It follows renames in both directions, and leaves out the versions of other files that have had those ids.

**Test.** `TestWhoSawFollowsAFileThroughItsRenames`.
