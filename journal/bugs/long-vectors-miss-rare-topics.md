# Searches of long vectors missed rare topics

- **Found by** the check of the index, which a model ran.
- **It showed** as full answers without `partial` whose recall@10 was as low as 0.43, in a segment of 131,072 rows or more.
- **Cause.** A walk ended where it would have found the neighbours of sampled rows. The rows of a rare topic lie in unrelated cells.
- **Fix.** Every visible sketch is scanned. Cells, walks and sifts are gone.
- **Test.** `TestRecallOnRareSubjects`, in `index/long`.
- **Cost.** Nothing at 3% visible, and five to nine times the CPU with everything visible: see [the decision](../recall-for-every-question.md). A row takes a third less memory. The format is now `long vectors 3`, and older segments are made again from content at the first start.
