# A replaced replica answered for its successor

- **Found by:** An independent check of membership and repair, run by a model.
- **How it showed:** A replica with a disk from before a repair called the replaced process, and joined on its answer. A saved revocation was lost.
- **Cause:** Answers were kept by name, and only the membership, which had gone back with the disk, knew of the replacement.
- **Fix:** An incarnation's number now begins with the generation of its place. Any peer's roster therefore tells of the successor, and the old answer lapses. Release 0.3.0 sees only larger numbers.
- **Test:** `TestAReplacedReplicaDoesNotAnswerForItsSuccessor`.

Dropping the answer when the membership arrives is not enough: the last peer's answer can come first.
