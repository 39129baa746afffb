# A catch-up without an index disk exited with 0

- **Found by** work on [catching up late](../catching-up-late.md), which a model did.
- **It showed** when a document got a new version after the backup, and `catch-up` was given only the stores' disks.
  It withdrew and listed the document, and exited with 0. So it did for the memberships and placements that it left walls-only.
- **Cause.** Those two lists were exempt from failing, for the sake of scripts for 0.1.2.
- **Fix.** Whatever it lists gives exit 1. `--allow-unrecovered` accepts these two lists.
- **Test.** `TestCatchUp` and `TestWallsSetAfterACatchUpReachWhatItCouldNotGrant`.
- **Cost.** A script for 0.1.2 that expects 0 from such a run needs the flag. Later direct grants that are left out are still only mentioned, not listed.
