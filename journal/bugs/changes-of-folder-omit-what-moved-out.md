# A folder's changes omitted what had moved out

**Found** by an independent check of the operator's tools, run by a model. The document was seen to arrive, and never to leave.

**Cause.** Rows were chosen by object and subject, and the old folder is neither.

**Fix.** A move is also a change of the folder that it leaves.

**Test.** `TestChangesTellOfEachHoldPurgeAndRemoval`.
