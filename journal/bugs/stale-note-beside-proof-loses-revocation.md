# A stale note beside a proof lost a revocation

- **Found by:** A check of the fix for [clean stops](clean-stop-in-turn-waits-for-dead-replica.md), run by a model. No release had it.
- **How it showed:** A replica ran from a copy on another machine, and returned to its first disk. A saved revocation was lost.
- **Cause:** That fix took any answer from the proof's holder. The copy had joined with the holder alone, so the third replica vouched for the stale note.
- **Fix:** A holder must vouch.
- **Test:** `TestANoteBesideAProofNeedsAHolderToVouch`.
