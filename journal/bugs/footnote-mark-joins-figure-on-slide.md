# footnote-mark-joins-figure-on-slide

**Found by** a model.

**How it showed.** $5,000 with a raised 1 was served as $5,0001, from slides and workbooks.

**Cause.** A run's height wasn't read.

**Fix.** Raised and lowered runs are written as in Word files. A file whose text changes by this is [also read as before](../rewording.md), so nothing that was retracted from it comes back.

**Test.** `TestASlideIsReadByWhatItsShapesAndRunsInherit`. `TestACellIsReadAsItIsShown`.
