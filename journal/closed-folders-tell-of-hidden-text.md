# Closed folders told of hidden text

**Outdated:** no search names folders now, since [shards judge departures](shards-judge-departures.md).

**The problem.** On an overloaded machine `TestAStaleShardConfirmsNoGuess` failed once: a visible result scored 0.1387 for one guess and 0.1268 for another.

**Wrong guesses.** Held changes, the choice of stale replicas, samples in one pass and early surveys were all new, and none was at fault. Nor was the right guess's score the wrong one.
The scores are as 1/2 to 69/151, and a half is what a word gets if it weighs the same as one that nothing has. So the visible document was missing from the other search's sample.

**The cause** was [a compromise](stale-shards-and-labels.md), as old as 0.3.1. After two seconds a search by words told a stale shard of closed folders, on the argument that the wait had told as much.
The shard then skipped a document that had just left such a folder. But a wait has many causes, and the answer called itself complete. With the two seconds set to none, the test gave
0.13869625 again, and a right guess at the folder's text lost the document altogether. A search by a vector named folders at once, even with a filter that could be a guess at a value.

| option | verdict |
| --- | --- |
| A longer wait | Moves the leak to a larger folder |
| Name folders, and set `partial` | The flag confirms the guess |
| Name folders once the shard is 30 s behind | The answer is `partial` anyway, but its results would still confirm the guess |
| Name a folder unless something has left it, or been granted below it, since the shard's revision | Exact and quick, but the mirror keeps no such history |
| **Name none, unless the search is by a vector alone, with no filter on values** | Chosen. The others were rejected on paper |

**The cost.** A shard is told of documents, up to 4,000 chunks a round, as it already was where each had its own grant. A sound shard catches up within a second, which ends that.
One who has lost a large folder while all of a shard's replicas are cut off may wait up to 30 s, where it was 2. That was not timed. If it matters, build the fourth option.

## By a vector alone

Such a search still named folders, on the argument that a late move is a late grant. But the document that had left was missing only if the lost folder had a chunk near the vector, so the answer told of that.

The times are for a folder of 100,000 chunks that are all nearer than what the user may see, on one shard and busy cores, where a usual search took 3 ms.

| option | lost, at a shard that is cut off | closed by a departure, at a sound shard | verdict |
| --- | --- | --- | --- |
| Name no folder, as for words | 0.6 s | 0.6 to 0.7 s | Built first. No shard ever learns of a departure, so that user would pay in every search |
| **Name one only to a shard that has every change up to a snapshot at which it was closed** | 0.5 to 0.6 s | 3 to 7 ms | Chosen |

Such a shard lacks only changes that were made during the search, as it may for a document that it is told to skip. If a replica that is further behind answers, the shard is asked again.
Where permissions change all the time, a search names documents until the shard has reached that snapshot. That was not timed.

**What is left.** A search by words names no folder at all, so it pays the first row's price for a departure from a large one. The same rule would serve it.
