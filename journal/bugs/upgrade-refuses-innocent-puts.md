# After the upgrade, innocent puts were refused

- **Found by:** An independent check of the fixes to fingerprints, which a model ran.
- **It showed:** Of 440 real contracts with a clause that 0.1.2 had retracted, 133 refused a put of new clauses. Saying `reinstate`, as advised, served a withheld title.
- **Cause.** Puts met [the doubt about earlier marks](../doubt-about-earlier-marks.md) for all prose of about the marked length, and a `reinstate` for a doubt passed for an unasked one.
- **Fix.** A `reinstate` that a doubt demands lifts no title or excerpt. Letting prose through was tried, and [served retracted cells](upgrade-put-serves-retracted-cell-as-prose.md).
- **Test.** `TestAReinstateForADoubtLiftsNoTitle`.
- **Cost.** A put of new text into such a document needs `reinstate` until one load has ended the doubt.
