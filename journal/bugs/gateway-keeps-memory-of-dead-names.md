# A gateway kept memory after names had gone

An independent check of the index, run by a model, found it. It kept 33 MB more than after a restart.

**Cause.** It was no leak of names. Pebble keeps two memtables for good, and those of the history's index grew to 16 MB.

**Fix.** They are 4 MB, and a compaction waits for twice as many. So compactions come twice as often, and the gateway keeps 8 MB.

**Test.** `TestAnIdleIndexKeepsLittleMemory`.
