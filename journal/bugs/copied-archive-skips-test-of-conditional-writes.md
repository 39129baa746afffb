# A copied archive skipped the test of conditional writes

- **Found by** an independent check of archives and restores, run by a model.
- **It showed** as a fence that was overwritten.
- **Cause.** Only a new archive was tested.
- **Fix.** Every `archive start` and every fence makes the test.
- **Test.** `TestAStoreThatOverwritesIsRefusedAndLeftSound`.
