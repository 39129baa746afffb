# A stale file under a new name serves moved text

Open.

- **Found by** a check of the fixes to stale files, which a model ran.
- **It showed** when an old handbook was unpacked into `restored/`. It served a paragraph that had since moved to a closed folder.
- **Cause.** A file with no stored document is never stale (`Changes` in `tree/stale.go`).
- **Not tried.** Treating it as stale if it is a copy of a file, and has text that was seen to leave that one. Going by its date alone would close every draft that is published with `mv`.
