# A sentence that 0.1.1 retracted returned respelt

- **Found by:** An independent check of the fixes to upgrades, which a model ran.
- **It showed:** It was served with "ue" for "ü", or without five accents.
- **Cause.** Only a sentence that was one to four letters shorter passed for another spelling.
- **Fix.** While a mark is in doubt, so is all text that its document does not serve: see [the doubt about earlier marks](../doubt-about-earlier-marks.md).
- **Test.** `TestEarlierMarksHoldBackWhateverTodaysWould`, `TestASpellingThatAnEarlierReleaseDidNotMarkIsDoubted`.
- **Cost.** Innocent new text in such a document waits until the doubt is ended.
