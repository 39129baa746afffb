# After a change of model, a feed couldn't bring its vectors

- **Found by** an independent check of the operator's tools, run by a model.
- **It showed** as an import that skipped every line, and searches by vector that found nothing.
- **Cause.** The restore dropped the vectors and kept `source_version`.
- **Fix.** It steps that back by one, as for a withdrawn version.
- **Test.** `TestAFeedMaySendAVersionAgainWithTheVectorsThatARestoreDropped`.
