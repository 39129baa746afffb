# A Word box that is placed off the page from its column is served

**Open.** Found by an independent check of the fixes, run by a model.

**How it shows.** A Word box that is off the page is served if it is placed from its column, or just beyond the right edge from the margin.

**Cause.** `isOff` lets a column begin as far as the page's edge, and compares the right edge without the margin.

**Not tried.** Word may move such a box back, and no file was rendered in Word.

**Script.** `faults/sources/word-box-off-page-from-column-is-served.py`.
