# A membership that followed a move in the same write shed a revocation

- **Found by** an independent check of the fixes, run by a model.
- **It showed** when one write moved a document, and then added its revoked viewer to a group of the new place.
- **Cause.** A set of viewers cached the groups above them. A membership cleared the request's cache, but the move kept its sets, and was judged again by the old groups.
- **Fix.** Those groups are in the request's cache too.
- **Test.** `TestAMoveIsJudgedByTheMembershipsThatItsWriteEndsWith`.
