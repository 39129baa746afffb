# A late catch-up spared a group whose end had passed

- **Found by** an independent check of the fixes, run by a model.
- **It showed** when a folder had moved before the catch-up brought a group's end. A member read it through another group of the new place.
- **Cause.** Only gateways dated their commands. To an operator's command, every end was still to come.
- **Fix.** `operator.Session.Send` dates each command of the permission store, which covers the moves that `restore --to` repeats too.
- **Test.** `TestALateCatchUpKeepsOutAGroupWhoseEndHasPassed`.
