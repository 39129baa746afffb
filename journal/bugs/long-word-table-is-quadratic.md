# A long Word table took minutes

- **Found by** a follow-up of leads, which a model ran.
- **It showed** as 17 s for 8,000 rows, against 1.3 s for 2,000, in a table without `tblPr`.
- **Cause.** Each run looked for the table's properties among all its rows.
- **Fix.** They are looked up once.
- **Test.** `TestTheWorkForARowDoesNotGrowWithItsTable`, which counts the blocks of code that are run.
- **Cost.** None.
