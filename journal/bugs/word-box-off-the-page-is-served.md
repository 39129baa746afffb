# Text in a box off the page, or in a cell that is merged away, was served

**Found** by an independent check of the fixes, run by a model, with XML that it wrote itself. An import of such a file into a cluster showed both again.

**Cause.** A shape's place was read only for what it covers, and `hMerge` not at all.

**Fix.** Both are left out, with a warning. A box is off the page if its middle is, wherever its margin, column or paragraph may lie. So one in a wide margin stays,
and so does one that is off by less than a page from a column or a paragraph.

**Test.** `TestWordLeavesOutABoxThatIsOffThePage` and `TestWordLeavesOutACellThatIsMergedIntoItsNeighbour`, seen to fail. Nobody has tried either in Word, which may move such a box back.
