# A bound date of the same day was left out

- **Found by** a check of [the comparison of bound dates](docx-bound-tick-serves-old-value.md), which a model ran.
- **It showed** as a missing sentence, with a warning, where the data was a date with a zone, or had a time after 14:00.
- **Cause.** That comparison knew only midnights, and no date with a zone.
- **Fix.** It reads those, and accepts the same written day at any hour.
- **Test.** `TestWordLeavesOutAValueThatIsOutOfDate`.
- **Cost.** None.
