# A late move undid the revocation of a folder's parent

**Found by** a model's reading of the code, and then shown on separate processes.

**How it showed.** A person revoked a folder's parent. A move out of that folder, with an earlier `based_on`, was accepted, and the parent's viewer read the document again.

**Cause.** A move counted as opening the ends and revoked viewers of the folders that it left, but not their revoked parents.

**Fix.** `shedRevocations` counts those too, from protocol 7.

**Test.** `TestALateMoveUndoesNoRevocationOfAFoldersParent`.
