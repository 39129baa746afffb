# The upgrade held back plain prose

- **Found by:** An independent check of the fixes to fingerprints, which a model ran.
- **It showed:** 400 of 1,160 new clauses of real contracts were held back, every night, in documents from which 0.1.2 had retracted a clause.
- **Cause.** Any guess at a part, such as an early capital, was doubted, and nothing that an operator did ended the doubt.
- **Fix.** `--end-doubt` ends the doubt for good, and the import says so: see [the doubt about earlier marks](../doubt-about-earlier-marks.md).
- **Test.** `TestARemarkThatAnEarlierReleaseMarkedStaysOutInAnyLayout`, `TestAnOperatorEndsTheDoubtButNotTheRetraction`.
- **Cost.** Until then, all new text in such a document is held back. No rule can serve it and keep a row's remark out.
