# A gateway kept the rows of a replica that had been repaired

- **Found by** an independent check of [the comparison of replicas](replicas-that-differ-are-never-compared.md), run by a model.
- **It showed** as a grant that no replica had, and that a gateway served by, even after a revocation and a restart.
- **Cause.** The replica repaired itself, and told no mirror. Removing a row that the store lacks changes no key.
- **Fix.** The leader logs a verdict. The outvoted replica is repaired in place of applying it, and its command changes a control record. A mirror that meets that change, running or saved, is replaced by a scan.
- **Tests.** `TestNoMirrorOutlivesADifferenceBetweenReplicas` and `TestAReplicaThatHasComeToDifferIsRepairedByTheOthers`.
- **Rejected.** Telling the mirrors after the repair, since a crash between the two would tell nobody. A new kind of entry, since that would have to wait for `upgrade finalize`.
- **Left, by reading.** If the odd replica's disk is replaced before any comparison, nobody learns that it differed.
