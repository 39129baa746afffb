# A damaged fence let the old cluster serve

- **Found by** an independent check of archives and restores, run by a model.
- **It showed** as revoked text, after one bit of the fence was flipped.
- **Cause.** Damage counted as an archive that is away.
- **Fix.** A last entry that is listed but can't be read stops the gateway until it can.
- **Test.** `TestAFencedClusterAnswersNothingFromItsStart`.
