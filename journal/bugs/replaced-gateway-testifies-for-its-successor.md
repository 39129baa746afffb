# A replaced gateway testified for its successor

- **Found by:** An independent check of membership and repair, run by a model.
- **How it showed:** A store that had gone back served a revoked document, with no hold.
- **Cause:** A hearing kept testimony by name.
- **Fix:** Testimony belongs to the place at which it was asked for. It lapses once the leader's membership, or any witness, tells of a later one.
- **Test:** `TestAHearingTakesNoWordOfAReplacedWitness`.
