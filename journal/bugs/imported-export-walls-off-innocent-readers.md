# An imported export walled off innocent readers

**Found by** a tester of moves and loads, run by a model.

**How it showed.** In an empty cluster, a revoked viewer who read through a folder above got a kept wall.

**Cause.** Revocations were written first, and the first parent was then judged as a move from under them.

**Fix.** The store spares a revocation that finds no grant and comes in the request of the first parent. A load in steps writes those after its parents.

**Test.** `TestImportedRevocationsWallNobodyOff`, in internal/ingest/importer.
