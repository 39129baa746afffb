# A merge through an id that was left as a stub kept the last host's readers

- **Found by:** An independent check of the fixes to feeds' moves, which a model ran.
- **It showed:** One import merged a into b and b into c, and b said only that. c's readers read a's text.
- **Cause.** Two merges counted as a chain only if b and c gained a sentence in common.
- **Fix.** They count if c gains a sentence of a's that b lacked, or may, since a can't be read.
- **Test.** `TestMergesThatFollowEachOtherInOneImportOpenNothing`.
- **Cost.** The import reads a's stored text too.
