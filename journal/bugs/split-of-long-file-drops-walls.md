# Parts of a long file lost its walls

- **Found by** the check of imports, which a model ran.
- **It showed** when a walled, expired manual was split into 20 files: a third of them were served.
- **Cause.** Parts were matched by a sample of 24 sentences. A withdrawal named at most 100 new places.
- **Fix.** Matching uses all sentences. If they can't be read, the import only restricts. Further places go in further withdrawals. See [the options](../links-between-files.md).
- **Test.** `TestEveryPartOfALongFileKeepsItsRestrictions`, `TestAnImportThatCantReadWhatAFileHadOnlyRestricts`, `TestASplitIntoThousandsFitsInItsWrites`.
- **Cost.** An import with changed text reads the stored text of the files that it doesn't cover. With a shard down, a night that changes a long file and adds text loads nothing.
