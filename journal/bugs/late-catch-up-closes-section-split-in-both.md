# A late catch-up retracted a section that both clusters had cut out

Found by a model that tested late catch-ups, with the script of this name.

The old cluster edited a file, cut out a section and retracted the rest. The edit made the two clusters' links differ, so
the section here inherited a retraction that was made after it had left. A section that both have cut out to the same id,
with the same chunks, is now merged by its id alone.

Test: `TestALateCatchUpSparesHeldTextAndInnocentSections`. If its text differs between the clusters, it still inherits.
