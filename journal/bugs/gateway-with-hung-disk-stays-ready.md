# A gateway whose disk hung stayed ready

- **Found by** an independent check of nodes that half fail, which a model ran.
- **It showed** with `fsfreeze` on a gateway's disk. Reads got no answer, `/readyz` gave 200 and status passed.
- **Cause.** Nothing timed the trail's writes.
- **Fix.** `durable.Watchdog` calls a disk hung after 10 s on one operation, as the stores do. Waiting and new reads then get `NO_TRAIL`, and the gateway
  isn't ready, until the operation ends. The chain goes on. Seconds are counted as they pass, so a paused process doesn't blame its disk.
- **Test.** `TestEntriesAreRefusedWhileTheDiskHangsButNotWhileItIsSlow`.
- **Cost.** A timer for each sync. A gateway without reads writes no entry, so it finds out only 10 s after its next read.
