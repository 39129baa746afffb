# A sentence that 0.1.1 retracted returned in another spelling

- **Found by:** The journal's own list of gaps; a model wrote the script.
- **It showed:** The sentence was served once it lost its accents, a bracketed letter or two footnote marks.
- **Cause.** Release 0.1.1 marked one spelling, and erased the text.
- **Fix.** Such a sentence is new to its document, and so is doubted: see [the doubt about earlier marks](../doubt-about-earlier-marks.md).
- **Test.** `TestASpellingThatAnEarlierReleaseDidNotMarkIsDoubted`.
- **Cost.** So is a correction.
