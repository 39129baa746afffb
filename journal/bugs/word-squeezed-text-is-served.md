# Word text that was squeezed flat or thin was served

**Found** by an independent check of clients and imports, run by a model.

**Cause.** A run's size was judged, but not its scale or an exact height of its line.

**Fix.** Text under a fifth of its width, or in a line under 3 points, is left out with a warning. The same check once saw text served from a box far off the page, and from a cell that `hMerge` continues, which are [mended too](word-box-off-the-page-is-served.md).

**Test.** `TestWordLeavesOutSqueezedLetters`, seen to fail.

An independent check of the fix found that a paragraph's own space hid its style's lines, and that a scale may have a percent sign. Both are cases of that test now.
