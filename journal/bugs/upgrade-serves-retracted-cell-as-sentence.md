# A cell that 0.1.2 retracted returned as a sentence, or by a put

- **Found by:** An independent check of the fixes to fingerprints, which a model ran.
- **It showed:** After the upgrade a row's remark was served as plain prose, by a plain put, or after a version without the row.
- **Cause.** The doubt belonged to a version that held chunks back, and only loads and chunks with parts met it.
- **Fix.** It belongs to each mark, and every write meets it: see [the doubt about earlier marks](../doubt-about-earlier-marks.md).
- **Test.** `TestARemarkThatAnEarlierReleaseMarkedStaysOutInAnyLayout`, `TestTheDoubtStaysWithOldMarksInEveryVersionAndPlace`.
- **Cost.** New kinds of mark. Doubted text needs `reinstate`, in puts too.
