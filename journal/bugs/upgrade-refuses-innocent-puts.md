# After the upgrade, innocent puts were refused

- **Found by:** An independent check of the fixes to fingerprints, which a model ran.
- **It showed:** Of 440 real contracts with a clause that 0.1.2 had retracted, 133 refused a put of new clauses. Saying `reinstate`, as advised, served a withheld title.
- **Cause.** Puts met [the doubt about earlier marks](../doubt-about-earlier-marks.md) for all prose of about the marked length, and a `reinstate` for a doubt passed for an unasked one.
- **Fix.** A put doubts prose only if it begins as a marked sentence does and may be another spelling of it. A `reinstate` that a doubt demands lifts no title or excerpt.
- **Test.** `TestAPutOfNewProseIsNotDoubtedAndAReinstateForADoubtLiftsNoTitle`.
- **Cost.** A plain put can bring back, as prose, a cell or a short sentence of a chunk that an earlier release retracted, as it could under that release. Rows, labelled lines and all loads are still doubted.
