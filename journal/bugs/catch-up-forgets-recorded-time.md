# A catch-up forgot the time that the stores had recorded

- **Found by** an independent check of archives and restores, run by a model.
- **It showed** as expired text, on machines whose clocks were behind.
- **Cause.** Only the backup's time was carried over.
- **Fix.** A catch-up carries the survivors' time floor, and a restore to a time the archive's end.
- **Test.** `TestACatchUpOntoClocksThatAreBehindRevivesNothing`.
