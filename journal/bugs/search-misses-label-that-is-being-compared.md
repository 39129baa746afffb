# A search of titles or keys missed innocent documents, and was not partial

**Found by** an independent recorder of the core, run by a model, which saw it once for `title:`.

**How it showed.** Beside chunk retractions, with the shard paused over each, 829 of 1,986 `title:` searches lacked a document whose title was innocent. So did 17 of 1,997 that named a key.

**Cause.** A title is withheld until it has been compared with the retracted text, and only a search that named a key was `partial` for that.
That flag was also set anew at each snapshot, so a comparison that ended during the search cleared it, after the shard had been told to leave the values out.

**Fix.** `title:` counts as a key does, and the flag stays for the rest of the search. It depends only on documents that the user may see, not on what matches. The same runs then missed none of 3,592.
Plain words still don't match such a title, as the manual says.

**Wrong guess.** I took the first cause for the only one. Mending it left 22 misses.

**Tests.** `TestASearchOfTitlesIsPartialWhileOneIsYetToBeCompared`, `TestASearchThatLeftOutUncomparedValuesIsPartialThoughTheyAreClearedMeanwhile`.
