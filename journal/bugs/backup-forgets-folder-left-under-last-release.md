# A backup of 0.3.0 forgets the folder that something has left

Outdated: the option that is rejected below [was built](../an-old-backups-things-are-untraced.md).

**How it shows.** What 0.3.0 moved to a staging folder before a backup sheds that move's ends and revocations when it moves on in the restored cluster.

**Cause.** That release noted the move only in the store's history, which [an upgrade reads](move-after-upgrade-lifts-old-end.md) and a backup lacks.

**Why no restore can mend it.** Two clusters of 0.3.0 each staged one of two documents from a folder with an end, and had the other in the staging folder all along.
Their backups had the same 16 permission records, but for the source's note, which has only hashes of its earlier files. So nothing says which document must keep the end.

**Rejected.** Taking every document of such a backup to have left every folder with an end or a revocation. Each later move would then wall off anyone who had ever lost access to any folder.

**Test.** `TestNothingOfAnOldBackupMovesToSomeoneWhomAFolderKeptOut`.
