# Lifting a stale file put it in the other file's folder

- **Found by** an independent check of [the closing of stale files](stale-file-takes-back-text-closed-by-grants.md), which a model ran. No release had it.
- **It showed** when `picket lift doc:NAME` gave HR's closed file to legal's readers, and not to HR.
- **Cause.** The guess named the giver's folder, which suits a feed's rename. The file's own was held too, and a lift by name applied the first of them.
- **Fix.** A stale file is withheld for its own folder. A feed's merge lists both too, and the store can't tell it from a renumbering, where the giver's is right.
  So `picket lift` refuses a name that matches a guessed folder and another, and asks for the row.
- **Tests.** `TestLiftingAStaleFilePutsItInItsOwnFolder`, `TestALiftByNameChoosesNoFolderForAMergedDocument`.
