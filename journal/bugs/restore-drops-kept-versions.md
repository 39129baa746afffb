# restore-drops-kept-versions

**Found by** the check of recovery, which a model ran.

**How it showed.** A restore into a cluster without `--keep-superseded` dropped the kept versions within a minute.

**Cause.** The backup didn't record the setting.

**Fix.** The manifest has it, and restore refuses a shorter one. For earlier backups it goes by the kept versions in them, which show only a lower bound. See [catching up late](../catching-up-late.md).

**Test.** `TestALateCatchUpKeepsOrNamesEveryWrite`.

**Cost.** Backup format 4. The new cluster needs the flag.
