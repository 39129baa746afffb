# An erasure of 0.1.2 made its document unreadable after the upgrade

- **Found by** an independent check of the fixes to fingerprints, which a model ran.
- **It showed** when a key had the same words as an erased value.
- **Cause.** The fix for [retracted words in metadata](retracted-words-stay-in-metadata.md) erased keys as it does values. An old erasure then took more than its seal allowed for.
- **Fix.** That part is undone.
- **Test.** `TestAnErasureTakesNoFieldByItsName`.
- **Cost.** A key that is retracted text is served.
