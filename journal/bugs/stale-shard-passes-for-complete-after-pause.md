# A shard that was far behind passed for complete at a gateway that had been away

**Found** by an independent check of the core, run by a model. The gateway was paused or cut off while the stores restarted.

**Cause.** If a store can't say what it had 30 s ago, the gateway goes by what it saw itself then. [The fix for a new gateway](stale-shard-passes-for-complete-after-restart.md) assumed the worst only if it had seen nothing. One that was away took its last sighting, however old, and one that was cut off went on noting that as new.

**Fix.** A sighting has the time at which the store really answered. If none is from about 30 s ago, the next one is due. Shards get two seconds for that, as at a new gateway.

**Test.** `TestNoOldWriteIsMissedByAGatewayThatWasAway`, against a twin that knows each write's age, seen to fail; and the finder's script in both forms.

An independent check of the fix, run by a model, made two finds. A follower that was cut off along with the gateway still answered, and passed for the store: now only a replica that has a leader does,
as `TestOnlyAReplicaThatHasALeaderEndsAStoresSilence` requires, which was seen to fail. And while a store was down, each search waited a second for its refusal, since I had made a reading as old as the silence. Now only the first searches after a long one
wait, as `TestOnlyTheFirstSearchesAfterALongSilenceWaitForAReading` requires.
