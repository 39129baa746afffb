# A restore into the old bundles revived an ended admin key

- **Found by** reading.
- **It showed** as a released cluster that took the key.
- **Cause.** No backup had any word of a rotation.
- **Fix.** A rotation also records the ended hashes where backups have them, and `release` refuses a cluster that accepts one.
- **Test.** `TestARestoreIsNotReleasedWithAnAdminKeyThatHadEnded`.
- **Left.** The key can write while the cluster is on hold. Keys that 0.3.0 ended are recorded by the next rotation.
