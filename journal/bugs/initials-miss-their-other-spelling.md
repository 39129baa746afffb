# Initials missed their other spelling

**Found by** [an earlier fix](words-miss-what-runs-together.md), as what that left. `U.S.` missed "US", `USA` "U.S.A.", and `U.S.A.` "USA".

**Cause.** Postings have no capitals, so "US" was the stop word "us". Initials were indexed only two at a time.

**Fix.** A stop word in capitals has a term of its own, which only a query with stops seeks. A chunk's second reading has three or more initials as one word. Both are part of postings 9.

**The upgrade.** A gateway scores each winner again, and must get its shard's score. So postings of the last format are written without these terms, and a gateway accepts a score without them.
My first form wrote them at once. On real processes, a gateway of 0.3.0 then answered `USA` with nothing, as `partial`.

**Not built.** Having `USA` seek a term for "U.S.A.". Every acronym would count as two terms, which changes scores and makes short queries long.

**Cost.** A chunk with such initials has a second reading, so a count by a phrase must read it. `A.S.` finds "sold AS IS".

**Test.** `TestWordsThatRunTogetherAreFoundApart`, `TestAChunkCanBeScoredAsPostingsWithoutOtherInitialsHaveIt` and `TestOutdatedPostingsHaveNoOtherInitials`.
