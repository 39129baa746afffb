# A repeated split closed its part at a later merge

- **Found by** an independent check of merges in reverse, which a model ran.
- **It showed** when a feed kept naming b for the part c, and the closed a was then merged into b. c got a's wall, though it had no word of a.
- **Cause.** Once b had a later version, the repeated move counted as unfinished, and copied b's walls every night.
- **Fix.** A repeated move to an unchanged part is dropped once the old id has taken in a document that the part has nothing of (`IsOvertaken`).
- **Test.** `TestARepeatedSplitTakesNothingFromALaterMerge`.
- **Cost.** After such a merge, a new wall on b doesn't reach c, just as if the feed had named the split once. A part whose text is mostly still in b is closed as before.
