# Initials miss their other spelling

Open. A fix was built, and undone.

**Found by** [an earlier fix](words-miss-what-runs-together.md), as what that left. `U.S.` missed "US", `USA` "U.S.A.", and `U.S.A.` "USA".

**Cause.** Postings have no capitals, so "US" was the stop word "us". Initials were indexed only two at a time.

**The attempt.** A stop word in capitals has a term of its own, which only a query with stops seeks. A chunk's second reading has three or more initials as one word. Both are part of postings 9.

**The upgrade.** A gateway scores each winner again, and must get its shard's score. So postings of the last format are written without these terms, and a gateway accepts a score without them.
My first form wrote them at once. On real processes, a gateway of 0.3.0 then answered `USA` with nothing, as `partial`.

**Not built.** Having `USA` seek a term for "U.S.A.". Every acronym would count as two terms, which changes scores and makes short queries long.

**Why it was undone.** An independent check of the fix, run by a model, found three bugs in it, of which the first was worse than this one:

- The second reading's words stayed in the wording, so the two releases scored a chunk differently. In a rolling upgrade, 13 to 37 of 165 searches were `partial`, and lacked chunks.
- A title's second reading counted as text, so `insurer` could put "insurance" first.
- Before `upgrade finalize`, `-USA` left out of the results what the total counted.

The second may still be there for a title with a power or a broken word, which have a second reading too. That was only read.
