# Shards judge departures

**The problem.** No shard knew of a departure, so it proposed all that one hid. The gateway then told it in three ways: document by document; by naming closed folders, in a search by a vector alone;
and by listing every document that the user's departures hid, under the mirror's lock. A user who was kept from 2M chunks waited 5 s, and three such searches a second held up everybody.

| option | verdict |
| --- | --- |
| Name closed folders in searches by words too | Costs a round in each search, and does nothing for documents |
| A departure is a wall for a made-up group, and the gateway sends the names of those that keep the user out | The first plan. But a departure includes the document's own viewers and ends, so 200,000 documents may have 200,000. That is 8 MB a call, and a user whom they all admit is judged by them all too |
| The gateway sends the frozen revocations that name her, and the frozen viewers that admit her | The same, if each document has its own end. And a shard needs the departures' records in any case |
| **Index nodes follow the frozen records, and judge a departure when a search meets it** | Chosen. The gateway adds only the groups that she has left to her principals |

The others were rejected on paper. No message or stored format changes: an older shard takes the new hint for an unknown group, and a restarted one loads the existing departures with the other rules.
Gateways restart last in an upgrade, so the old lists serve until every shard judges for itself.

## What a search pays

Asking about each row is exact, and free for a user who meets no departure. It is slow for one who is kept from most rows, so plans must leave those out. But judging every departure first would cost everybody, where a broad group was revoked.

- The widest folders, as for [limits](limits-on-grants.md), are the wrong ones: the folder with 2M chunks had no subfolder.
- Stopping after many refusals to plan again needs a way to stop in every kind of search, and samples have none.
- **So a search judges at evenly spaced rows:** 64 for folders, and 8 in each segment's plan for documents. If those show that it would refuse two rows for each departure that there is, it judges them all, and plans without them.

A shard that lacks a record hides nothing by that departure. The gateway hides all, so the recheck stays the strict side.

Old ids that 0.3.1 left in service were listed in the same way. A shard now takes them for expired. With that, closed folders and the lists are gone.

## The cost

- Every index node holds all frozen records, as hashes of about 16 bytes a rule, and hears of changes of membership, which it drops.
- The rule for departures is written a third time. The shard's twin checks it, and a test fails when a record gains a field.
- A user whom documents' departures hide from, each different, still pays a verdict for each matching document, as she pays a lookup for each wall.

Median times in ms on two shards, of one run each on busy cores. A count's innocent user paid 100 for the last row, at the gateway, whose recheck now skips the viewers of departures that don't name her. That was not timed again.

| what has moved | before: a common word; a rare one; a vector | kept out | innocent |
| --- | --- | --- | --- |
| One folder of 2M chunks | 40; 2.8; 7.6 | 3.6; 3.6; 3.6 | 46; 3.9; 6.7 |
| 10,000 folders, each with its own viewer | 26; 4.1; 5.7 | 13; 3.7; 9.9 | 21; 2.8; 4.5 |
| 40,000 documents, each with its own viewer | 24; 4.5; 6.9 | 17; 2.5; 13 | 23; 4.1; 5.3 |
