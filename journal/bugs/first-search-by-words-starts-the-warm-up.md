# The first search by words started the warm-up

Found by a model, at full size: 81% of the first run after a load had no full answer.

**Cause.** A node copied its postings into memory, and made their bounds, only once it had been searched by words. Until then it called itself ready, and sat idle.
After a restart it did the opposite, and refused searches by words until it was warm, so a shard whose replicas started together gave only `partial` answers.

**Fix.** A shard warms whatever is cold, isn't ready until then, and answers meanwhile ([the decision](../warm-and-almost-fitting.md)).

**Tests.** `TestAShardWarmsItselfAfterALoadAMergeAndAStart`, `TestAColdShardSaysSoAndStillAnswers`, `TestAColdReplicaIsAskedOnlyWhenNoWarmOneIsFree`.
