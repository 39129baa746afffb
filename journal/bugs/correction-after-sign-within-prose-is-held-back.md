# correction-after-sign-within-prose-is-held-back

**Found by** an independent check of retractions, which a model ran.

**How it showed.** A corrected figure was held back in a sentence with "ASP.NET", "Co.Ltd", "CHF 1200.-", "inspection,Acme", "with rate=4 and base=", an inline tag of XML, or a Thai amount.

**Cause.** Each passed for the end of a sentence or a cell, so the unchanged part had a mark.

**Fix.** None of them ends anything. The exceptions are narrow, since a missed end lets text return.

**Test.** `TestSignsWithinProseEndNothing`.

**Cost.** An ellipsis before a capital, an unknown tag and other spaces in Thai still end a sentence.
