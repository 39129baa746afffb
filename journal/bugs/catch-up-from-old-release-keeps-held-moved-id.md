# A catch-up from 0.3.0 left a moved id in service if it had been held

**Found by** an independent check of upgrades and restores, run by a model.

**How it showed.** After a backup, release 0.3.0 held a, renamed it to b, and retracted b. A late catch-up or a restore to a time served the text under a.

**Cause.** A lost move withdrew its old id only if that record was unchanged in both clusters. Any change was taken for one that said where the document had gone.

**Fix.** It is withdrawn whenever it still serves the restored text, and no other line takes it out of service. [Its own old ids follow](restore-to-time-serves-old-id-that-was-reused.md).

**Test.** `TestALateCatchUpWithdrawsAHeldIDThatAnEarlierReleaseMoved`, and the finder's script with 0.3.0's program.
