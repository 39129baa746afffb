# A feed's passing level erased a folder's kept one

- **Found by** an independent check of [an earlier fix](own-level-keeps-folders-from-being-kept.md), which a model ran.
- **It showed** when the feed that had moved a document shared its own level for a night. Lifting the other feed's level then left none.
- **Cause.** The folder's level was kept as the moving feed's own claim, which that feed gives up with its row.
- **Fix.** It is a separate entry beneath the level, with the reason `kept`. Only a person, or a lift for that feed, ends it.
- **Test.** `TestAFoldersLevelOutlastsWhatTheMovingFeedSaysOfTheDocuments`.
- **Cost.** None that is known.
