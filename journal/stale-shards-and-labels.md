# What a stale shard tells of titles and values

An independent check asked 29 searches of a shard that was cut off from the stores, and again once it had caught up. Eight answers
differed. The property test had missed them: its twelve struck documents all lose their titles, and its filters never guess a secret.

| case | what happened | now |
| --- | --- | --- |
| `not` on a withheld value | The document was left out, with no flag. A bisection recovered the day of a retracted date | Mended |
| A retracted chunk, and an innocent title | The document was dropped, and the search waited 2 s and was `partial` | Mended |
| 300 withheld values meet the filter | A sort of limit 1 was refused, and a ranked search `partial`, but only for the right guess | Mended |
| `prefer_recent` on a withheld date | It waits 2 s, and is `partial` without the document | Open |
| 9,000 revoked documents outrank the results | It is `partial` and empty | Open |

**Exclusions.** A recheck can't notice a document that no shard proposes. To set `partial` would not help, since the absence is
the leak. To keep negated clauses from the shards would make a count open every label. So the mirror names the visible documents whose
values were withheld after the oldest shard's answer, and the shards are asked again, with those exempt from negated clauses.
A search without a `not` pays a test of a nil slice for each document. One with it reads a revision for each partition of the mirror. While any document
is exempt, it takes another round, and its plans can't use the negated clauses. Neither cost was timed.

**Cleared titles.** Each retraction of a chunk withholds the title until it is compared, and then clears it. A shard that has missed both steps has it
right. So a search now waits only if a winner's score fails its check. A shard between the steps may miss a match by the title, which is only late.

**Rounds.** Rounds that only replaced a failed winner used up the search's visits to the index; now they are counted apart. A sort confirms
more documents at once while they keep failing.

**What stays open.** A search visits the index at most eight times, for at most 4,000 candidates a shard. Any such bound can be reached by enough
revoked documents, unless the gateway sends a shard all that it has missed. For `prefer_recent`, a shard would have to be told which of a
document's dates are withheld. Neither was attempted. `faults/search/stale-shard-confirms-a-guess.py` shows both.
