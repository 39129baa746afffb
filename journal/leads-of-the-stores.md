# Leads about the stores

Each had been read in the code or seen once. A model tried them in the packages' tests, not on separate processes.

| lead | verdict |
| --- | --- |
| A power cut costs a gateway's witness file its last 100 ms | True, and mended |
| Deleting a closed log that holds the overwrite of an uncommitted tail passes the check for gaps | True, and mended |
| A starved gateway blames the clocks | True, and mended |
| A replica that missed over 1,024 elections drops the last copy of some history | True, and left |
| `TestAnUnreadableTableIsRepairedFromPeers` timed out once | Not reproduced, but one case was wrong |

## The witness's file

A change that came within 100 ms of a sync stayed unsynced, and its write was acknowledged meanwhile. If the store came back without
that write too, nothing noticed. A write now waits for the file, and writes that end together share a sync. It waits a second at most,
since a gateway's hung disk must not stop revocations. The cost is one more sync in each write's time, which I didn't measure.
`TestAnAcknowledgmentWaitsForTheWitnessFileUnlessItsDiskHangs` tests the wait; no test cuts the power under a real gateway.

## The lost overwrite

Pebble replays the logs that it finds. With the middle one of three gone, the replica had the overwritten entry, no gap, and a commit position
past it: it would have applied what was never committed. Watching closed logs helps only while the process runs. So each write now stores a sum over
the entries' terms and indexes, which a start checks (`TestALostOverwriteIsDamage`). A counter of writes wouldn't do, since the last write's wins.
The log's format is now 3, because an earlier release would change entries and leave the sum.

## The starved gateway

Slow replies widen the clock interval, and the refusal then said that the clocks were apart. It still refuses, as promise 4 demands, and with the same reason.
But if the readings allow that the clocks agree, it now says that the replies were slow (`TestSlowRepliesAreNotBlamedOnTheClocks`).

## Over 1,024 elections

`TestAFetchedStateDoesNotReplaceTheLastCopyOfSomeHistory`, given 1,100 terms, loses the history of two revisions. It takes a replica that is away for that many elections,
while every other copy of that history is lost, which is more than promise 6 allows. Only entries that it did not know to be committed go. No key is lost,
and `picket status` says that no replica has the history.

Once their terms are forgotten, nothing tells those entries from ones that were overwritten, and applying the wrong ones would invent history.
Keeping every term would grow, without a bound, a record that each election rewrites. So it stays.

## The test that timed out

Six runs at once on two cores, for 100 s, gave no failure. But the case "a write" broke the history's table, which no write reads. With the scrub off it never
passed. It had been waiting for a scrub, whose pause is twenty times the last one's length, and so can outlast the test's minute on a loaded machine.
It now breaks the table of keys, and passes without a scrub.
