# A plain put brought back a cell that 0.1.2 retracted

- **Found by:** An independent check of the fixes to upgrades, which a model ran.
- **It showed:** After the upgrade and a version without the row, a put of the row's remark as a sentence was served.
- **Cause.** Puts had a laxer doubt than loads.
- **Fix.** They have the same. While a mark is in doubt, so is all text that its document does not serve: see [the doubt about earlier marks](../doubt-about-earlier-marks.md).
- **Test.** `TestTheDoubtStaysWithOldMarksInEveryVersionAndPlace`.
- **Cost.** A put of new text into such a document needs `reinstate` until the doubt is ended.
