# A merge into a part that was once split off kept that part's readers

- **Found by:** An independent check of the fixes to feeds' merges, which a model ran.
- **It showed:** A feed split a public leaflet off a confidential bundle, and later merged the rest into it. The leaflet's readers read the rest.
- **Cause.** Readers were compared only when a pair of ids was first named, since a feed may repeat `moved_from` every night.
- **Fix.** If a document that names an old id changes, the import reads both stored texts. If it gains a sentence of the old id, or becomes
  much more like it, the copy says `anew` and the store compares again. An old id whose present words have all moved there before is passed over.
- **Test.** `TestAMergeIsComparedWheneverItBringsTextFromTheOldID`, and `TestARenumberedDocumentMayGetItsOwnTextBack` for the other side.
- **Cost.** Such an import reads its input once more. If the old id can't be read, the readers are compared anyway. Text that the old id
  lost on an earlier night, or that is wholly reworded, is not seen.
