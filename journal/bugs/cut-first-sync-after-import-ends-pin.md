# cut-first-sync-after-import-ends-pin

- **Found by** an independent check of sources and lifts, which a model ran.
- **How it showed.** A cut first sync of a source that had only imported ended a pin.
- **Cause.** Only a sync saved its files' ends.
- **Fix.** Imports save theirs too, up to 32 KiB. A first sync is checked against all, and a later one against those that it has rows of. With no ends to go by, a pin ends only with the second file that lacks its row.
- **Test.** `TestACutExportLeavesWhatItsWholeTwinDoes` and `TestACutOfWhatWasImportedBetweenSyncsEndsNoPin`.
- **Cost.** A first sync that rightly drops an imported file is in doubt for 30 days, or until `--complete`. A later sync that loses all of an import looks like one that never had it.
