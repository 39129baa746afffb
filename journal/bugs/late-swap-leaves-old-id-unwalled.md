# A late swap leaves an old id unwalled

**Open.** Found by an independent check of the fixes, run by a model.

**How it shows.** If a feed swaps two ids and swaps them back, and the first swap is loaded late, an earlier id of one document isn't closed by that document's walls.

**Cause.** By reading: `tryEndsOf` follows moves of the same time as a chain, so a swap looks like a circle, which it breaks by comparing ids. A retraction does withdraw the old id.

**Not tried.** Equal times could count as a shift there. But two renames on one day have equal times too, and a link stands for all moves between its ids.

**Script.** `faults/sources/late-swap-leaves-old-id-unwalled.py`.
