# A late catch-up left an ended admin key working

- **Found by** an independent check of restores, run by a model.
- **It showed** as a catch-up that exited with 0, after which the key still read.
- **Cause.** Only `release` compared the accepted keys with the ended ones.
- **Fix.** A catch-up and `--apply` compare them too, and put a released cluster on hold until the key is rotated.
- **Test.** `TestALateCatchUpHoldsAClusterWhoseAdminKeyHadEnded`.
- **Left.** The key can write while the cluster is on hold.
