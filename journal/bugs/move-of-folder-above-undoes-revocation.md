# move-of-folder-above-undoes-revocation

- **Found by** an independent check of recent fixes, which a model ran.
- **It showed** when `hr` was moved into an open folder: a viewer who was revoked from `hr/payroll` read it again.
- **Cause.** The subfolder's old parent is found under its new name. All viewers at and above that counted as old readers, even those of the folder that it had just entered.
- **Fix.** Only the folders that were above the old place, under any name, count so. That is one more walk up two chains, for a move that leaves a folder with a pin.
- **Test.** `TestAMoveOfTheFolderAboveClosesOnlyWhatTheRevokedWouldRegain`, `TestASubfolderWithARevokedViewerIsWithheldUntilItsParentReturns`.
- **Cost.** The subfolder is withheld from all but its own viewers, until it is lifted or moved back.
- **Left.** By reading: what is above the new name of the old tree's top still counts as old, since that one's parent may only have been dropped.
