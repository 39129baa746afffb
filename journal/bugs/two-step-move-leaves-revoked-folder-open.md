# Two step move leaves revoked folder open

Found by an independent check of who reads what after a move, run by a model. A file was copied out of a folder and deleted there a night later. The revoked viewer went on reading it.

**Cause.** A copy to a file that was served already skipped the folder's revocations.

**Fix.** Whatever is not withheld for a revocation is judged like any other move.

**Test.** `TestACopyWhoseOriginalLeavesLaterKeepsOutTheRevoked`.
