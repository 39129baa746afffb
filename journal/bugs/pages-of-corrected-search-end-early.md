# The pages of a corrected search ended early

**Found** by an independent check of queries, run by a model. A document with the typo was put between two pages.

**Cause.** Each page was corrected anew.

**Fix.** The page token keeps the corrections. An answer that becomes partial for want of a correction now has a token too.

**Test.** `TestLaterPagesKeepTheCorrectionsOfTheFirst`.
