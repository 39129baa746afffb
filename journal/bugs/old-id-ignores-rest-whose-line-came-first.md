# An earlier id ignored a rest whose line came before the split

Found by an independent check of [the rule for old ids](wall-on-new-folder-misses-old-id.md), run by a model.

**How it showed.** A feed renamed a to b. One night b lost its annex, and the next night c had that and named b. A user who was walled off from b's folder read b's text as a.

**Cause.** Only a line with or since the move made b a possible rest.

**Fix.** An id on the way also judges the earlier ones if it was changed after their document came, and then moved with other text.

**Test.** `TestAnEarlierIDIsJudgedByARestWhoseLineCameBeforeTheSplit`. Both twins of old ids have the rule.

**Cost.** An edit followed by an edited rename looks the same, so the stale copy under the first id is then read only by those who may read both later ones.
