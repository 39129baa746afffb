# nudged-figure-becomes-superscript

**Found by** a model.

**How it showed.** 5,000 on a slide, raised by 2%, was served in superscripts. No release had this bug.

**Cause.** Any baseline but 0 counted as raised or lowered.

**Fix.** It takes 10%. PowerPoint's own are 30% and -25%.

**Test.** `TestASlideIsReadByWhatItsShapesAndRunsInherit`.
