# An empty replacement sheds a retraction

**Open.** Found by an independent check of the fixes, run by a model.

**How it shows.** A reworded file that replaces a retracted one under another name is served if the first import finds it empty, as while it is being copied.

**Cause.** `findMissing` links only new files with text. So the cut is dated, and after that no import suspects a file by its folder alone.

**Not tried.** The cut could stay undated, as for [a file that waits](second-import-serves-file-that-waits.md). But a file may stay without text for good, and each new file in its folder would then be held, whatever was answered. The register's entry for the empty file should name the missing one instead, and `linkOrigins` link the two when text comes. That has to respect answers and carry walls, and there was no time to check it.

**Script.** `faults/sources/empty-replacement-sheds-retraction.py`.
