# A file that came back stopped every import

- **Found by** an independent check of the connectors, which a model ran.
- **It showed** when a file with a stock sentence was away for a night. No later import loaded or withdrew anything.
- **Cause.** All sentences of a withdrawn file counted as gained, and a refused import wrote nothing.
- **Fix.** A file that is back as it left is in doubt only for a sentence that is retracted elsewhere. A refused import withdraws the deleted files that no link leaves, that no doubt rests on, and whose folder hasn't moved.
- **Test.** `TestAFileThatIsBackAsItLeftNeedsNoOperator`, `TestWhatARefusedImportWithdrawsStillPassesOnItsWalls`.
- **Cost.** A returning file serves a sentence that it has always shared with a walled one, as it did before it left. An import that can't read a shard still withdraws nothing.
