# upgrade-holds-back-new-text-of-corrected-document

- **Found by** a check of retractions, which a model ran.
- **It showed** when a document that was corrected under 0.1.2 gained an unrelated sentence.
- **Cause.** [An earlier release's mark](../doubt-about-earlier-marks.md) can't tell that from a part of the retracted text.
- **Fix.** It is a question, which one release answers: [the rule for text in doubt](../text-in-doubt.md). A plain put still needs `reinstate`, since nobody is asked about one.
- **Test.** `TestNewTextBesideAnEarlierReleasesMarkIsServedAfterOneRelease`.
