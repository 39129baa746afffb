# A restore into the old bundles revived an ended admin key

- **Found by** an independent check of keys, run by a model, as a lead. It repeats on real processes.
- **Cause.** A rotation changes only the operator's file, and no backup has its record. A gateway with an empty disk goes by its bundle.
- **Fix.** `restore` refuses a cluster with no such record while the keys of the directory and of the gateways that answer differ. It can't tell which is the later, so it asks for a rotation, which ends them all.
- **Test.** `TestARestoreIntoOldBundlesRevivesNoAdminKey`.
