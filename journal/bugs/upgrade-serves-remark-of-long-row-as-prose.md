# The remark of a long row that 0.1.2 retracted returned as prose

- **Found by:** An independent check of the fixes to upgrades, which a model ran.
- **It showed:** It was served if the rest of the row had over 24 letters.
- **Cause.** Prose was doubted only within a label's length of a mark.
- **Fix.** While a mark is in doubt, so is all text that its document does not serve: see [the doubt about earlier marks](../doubt-about-earlier-marks.md).
- **Test.** `TestEarlierMarksHoldBackWhateverTodaysWould`.
- **Cost.** Innocent new text in such a document waits until the doubt is ended.
