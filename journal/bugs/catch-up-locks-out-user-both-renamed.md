# A catch-up locked out a user whom both clusters had renamed

- **Found by** an independent check of archives and restores, run by a model.
- **It showed** as a user without access, whom nobody had restricted.
- **Cause.** The old cluster's second rename closed the name that the user still had here, and that was listed as a revocation.
- **Fix.** It isn't, if their last name there has no restriction, and the same groups and grants. A `check` line still names them.
- **Test.** `TestAUserWhomBothClustersRenamedIsRestrictedOrNamed`.
- **Wrong at first.** Comparing only their side's groups let in users whom they had removed from one.
- **Also.** The walls and clearance of their last name there are listed for the name here, and a return to the first name counts too. `TestAUserWhomBothClustersRenamedKeepsTheirLevelAndWalls`.
