# Closed folders told of hidden text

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

**What is left.** A search by a vector alone still names folders, so a document that has just left one may be late there.

That is no wrong answer. A shard still counts the grants that it knows inside a closed folder, so whatever it skips is visible only by a move or a grant that it lacks. Promise 5 lets those be late, and after 30 s the answer
is `partial`. Naming no folder would not end it either: a shard is given the user's present groups, so it also misses a document that has left the folder of a group which the user has since lost.
And one whom a departure keeps from a large folder would pay for a list of its documents in search after search, since no shard ever learns of departures.

While it lasts, the absence does tell that some chunk of the lost folder was among the shard's nearest to the vector. The fourth option would end that, and isn't built.
