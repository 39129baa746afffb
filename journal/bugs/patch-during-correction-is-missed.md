# A search that corrects a typo misses what a patch makes match

**Open.** Found by an independent check of the fixes, run by a model.

**How it shows.** If a patch gives a document a name while a search corrects that name as a typo, the answer lacks the document, and is not `partial`.

**Cause.** `findCorrections` takes the shards' word that the term is absent. The search then runs without it, at a later snapshot, so [the reading of patched documents](patch-during-search-is-missed.md) never looks for it.

**Not tried.** The recheck of a correction's witnesses could look for the typed term in the labels that were patched meanwhile.

**Script.** `faults/search/patch-during-correction-is-missed.py`.
