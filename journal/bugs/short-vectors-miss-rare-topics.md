# Searches of 64 dimensions missed rare topics

- **Found by** the check of the index, which a model ran.
- **It showed** as full answers without `partial` whose recall@10 was 0.49 to 0.68, in a segment of over a million rows.
- **Cause.** A walk skipped cells on the assumption that no row's residual follows the query. That was checked only on sampled rows, which are about common topics.
- **Fix.** Cells have random directions, so the chance of reaching a row follows from its score alone. Training and calibration are gone.
- **Test.** `TestRecallOnRareSubjects` and `TestAWalkReachesNearlyEveryRowAtTheKthScore`, in `index/nearest`.
- **Cost.** A shard of clustered vectors takes twice as long for staff, and 18 times for auditors: see [the decision](../recall-for-every-question.md). The format is now `nearest 7`, and older segments are made again from content at the first start.
