# An index node with a hung disk passed status

- **Found by** an independent check of the core, run by a model.
- **It showed** as retracted text that stayed on a frozen disk, in a cluster that was called healthy.
- **Cause.** Only an erasure that returned could report a failure.
- **Fix.** Index nodes and spares touch and sync their directory every 5 s, under a watchdog. Timing the sweep would blame a large, honest erasure.
- **Test.** `TestAStatusFailsOnlyWhileTheDiskHangs`.
