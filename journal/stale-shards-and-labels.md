# What a stale shard tells of titles and values

An independent check asked 29 searches of a shard that was cut off from the stores, and again once it had caught up. Eight answers
differed. The property test had missed them: its twelve struck documents all lose their titles, and its filters never guess a secret.

| case | what happened | now |
| --- | --- | --- |
| `not` on a withheld value | The document was left out, with no flag. A bisection recovered the day of a retracted date | Mended |
| A retracted chunk, and an innocent title | The document was dropped, and the search waited 2 s and was `partial` | Mended |
| 300 withheld values meet the filter | A sort of limit 1 was refused, and a ranked search `partial`, but only for the right guess | Mended |
| `prefer_recent` on a withheld date | It waits 2 s, and is `partial` without the document | Mended by the rule below |
| 9,000 revoked documents outrank the results | It is `partial` and empty | The same |

**Exclusions.** A recheck can't notice a document that no shard proposes. To set `partial` would not help, since the absence is
the leak. To keep negated clauses from the shards would make a count open every label. So the mirror names the visible documents whose
values were withheld after the oldest shard's answer, and the shards are asked again, with those exempt from negated clauses.
A search without a `not` pays a test of a nil slice for each document. One with it reads a revision for each partition of the mirror. While any document
is exempt, it takes another round, and its plans can't use the negated clauses. Neither cost was timed.

**Cleared titles.** Each retraction of a chunk withholds the title until it is compared, and then clears it. A shard that has missed both steps has it
right. So a search now waits only if a winner's score fails its check. A shard between the steps may miss a match by the title, which is only late.

## One rule for `partial`

Each mend above moved a bound: rounds that replace a winner were counted apart from visits to the index, and so on. But any bound on rounds can be reached by
enough hidden chunks, and then the flag confirms a guess.

| option | verdict |
| --- | --- |
| Larger bounds | Moves the leak to a larger folder |
| `partial` whenever a shard has missed any restriction | Independent of the query, but at 500 changes a second every answer would be `partial` |
| Send each shard all that it has missed | The mirror keeps no log, and every search would pay for what few need |
| Treat a document with a changed label as not yet indexed | Removes the most code, but breaks the promise of full answers while a shard is stale |
| **A call that tells a shard something new is not counted** | Chosen. The others were rejected on paper |

The bound is now in one place, `fanout/skip.go`, for candidates, samples and listings. The gateway's count of rounds went, with its error, and so did the wait in hybrid
search, and the rule that a document with a withheld title is undated: a shard is told the day that may be shown. The calls end after 30 s, when a shard that is still stale makes every answer `partial`.
The cost is time, which was never disguised.

**A leak that I had not been looking for.** A shard was told of a closed folder once a search had met a hidden chunk in it. It then also skipped a document that had just been moved out of that folder. So that document
was found unless the guessed word matched. Searches by words now name only documents for their first two seconds. Without folders at all, one who had lost a large folder would wait 30 s for each search of a cut-off shard.

The limits of 10,000 texts, 64 MiB and 40,000 documents still counted withheld values after this. [They were mended next](limits-that-tell-nothing.md).
