# The upgrade held back plain prose

- **Found by:** An independent check of the fixes to fingerprints, which a model ran.
- **It showed:** 400 of 1,160 new clauses of real contracts were held back, every night, in documents from which 0.1.2 had retracted a clause.
- **Cause.** Any guess at a part, such as an early capital, was doubted, and nothing that an operator did ended the doubt.
- **Fix.** Only text that fits in an old mark is doubted, and `--reinstate-unknown` ends that for good: see [the doubt about earlier marks](../doubt-about-earlier-marks.md).
- **Test.** `TestARemarkThatAnEarlierReleaseMarkedStaysOutInAnyLayout`, `TestAnOperatorEndsTheDoubtButNotTheRetraction`.
- **Cost.** Partly open. Of the first 60 contracts' 1,123 further clauses, 106 are still doubted. No rule can serve those and keep a row's remark out.
