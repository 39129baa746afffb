# After a change of model, a feed couldn't bring its vectors

- **Found by** a tester of the operator's tools, which was a model.
- **It showed** as an import that skipped every line, and searches by vector that found nothing.
- **Cause.** The restore dropped the vectors and kept `source_version`.
- **Fix.** It steps that back by one, as for a withdrawn version.
- **Test.** `TestAFeedMaySendAVersionAgainWithTheVectorsThatARestoreDropped`.
