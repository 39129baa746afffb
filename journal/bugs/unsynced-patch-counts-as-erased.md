# A patch that was never synced counted as done

- **Found by** the check of power cuts, which a model ran, as a lead.
- **It showed** on ext4 with 0.1.2: a node was killed at its catalog's sync, restarted and said erased, and a power cut brought the date of birth back.
- **Cause.** The new process read the patch from the page cache, and so had nothing to write or sync.
- **Fix.** `segfile.Check`, which every saved file passes when it is loaded, syncs it.
- **Test.** `TestAPatchThatARestartFindsIsDurable`.
- **Cost.** One sync for each file that is checked, which is usually clean.
