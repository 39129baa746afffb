# A Word box that was placed off the page from its column was served

**Found** by an independent check of the fixes, run by a model.

**Cause.** `isOff` let a column begin as far as the page's edge, and compared the right edge without the margin.

**Fix.** A box is measured in its own section, and [is left out if it may lie wholly off the page](../readers-do-not-guess.md).

**Test.** `TestWordLeavesOutABoxThatIsOffThePage`. No file was rendered in Word, which may move such a box back.
