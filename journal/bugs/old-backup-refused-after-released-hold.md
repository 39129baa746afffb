# A backup of 0.1.2 is refused just after a hold's release

Open.

- **Found by** a check of the fixes to catch-up, which a model ran.
- **It showed** as a refusal without `--keep-superseded`, though the backup's cluster never had that setting.
- **Cause.** That release didn't record the setting, so any copy without a hold is taken for proof of it.
- **Tried.** Letting copies of the last ten minutes pass, with a warning. That [lost versions](old-backup-loses-recent-kept-versions.md), and was undone. The refusal says how to go on.
- **Why it stays.** A cluster with the setting leaves the same records after a release, and must keep them. Nothing in the backup tells the two apart.
  Backups of the script's history, with the setting and without, were compared: both have the same nine records, with the same minutes, and neither manifest names it.
  Restoring the copies to be kept without end was weighed too, but would keep text whose hold has ended, and that was due to go.
