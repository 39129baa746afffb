# Later files wait beside one that waits

**Open.** Found by an independent check of the fixes, run by a model.

**How it shows.** While a file waits because over 16 restricted ones have vanished from its folder, every later new file there waits too, until all are answered.

**Cause.** The vanished files' cuts stay undated for the one that waits, so they vanish anew in each import. [That fix](second-import-serves-file-that-waits.md) caused this, and stays, since it mended a leak.

**Not tried.** A cut would have to name the files for which it is undated.

**Script.** `faults/sources/later-files-wait-beside-one-that-waits.py`.
