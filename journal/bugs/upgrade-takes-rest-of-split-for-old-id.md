# An upgrade takes the rest of a split for an old id

Found by an independent check of [the rule for old ids](wall-on-new-folder-misses-old-id.md), run by a model. **Open.** That rule caused it.

**How it shows.** After the upgrade, the rest of a split that 0.3.0 loaded is hidden from those who may not read the other part. It is listed, and its line or a release ends that.

**Cause.** Release 0.3.0 planned a line that names its own id, with a time, exactly as one that names nothing. So it stored these two histories alike:

- claim loses its annex to another id, and says that it stays;
- claim is renamed with an edit, and the feed sends a changed line for the old id too.

**Why it is not mended.** The first must be open and the second closed, and nothing that the stores have tells them apart. Opening both would bring back
[a leak](wall-misses-old-id-from-before-upgrade.md), which is worse than a listed document that is hidden. Comparing the two texts was considered, and not built:
it would open by a guess, since a renamed document may have been rewritten.

**Test.** `TestTheLastReleasesRestOfASplitIsListedUntilItsLineComesAgain` requires what does hold.
