# A pause of the version store left walls on a moved document

- **Found by** an independent check of [an earlier fix](sync-removal-waits-for-version-store.md), which a model ran.
- **It showed** when a sync moved a document between sibling folders. It kept copies of their parent's wall and level. No release had it.
- **Cause.** The first pass took the document out of its folder, and only the second put it in the new one.
- **Fix.** The first pass writes only what can go first without changing the end (`Diff.Early`).
- **Test.** `TestASyncThatMeetsAPauseEndsAsOneThatDoesNot`.
- **Cost.** Moves wait for the version store. So does leaving a restricted folder, if someone joins a walled group in the same load.
  If a group also joins or leaves one, so do all changes to walled groups. Narrower rules differed from the twin.
  A wall that is held back for two reasons may be listed with the other one.
