# move-beside-bad-row-counts-held-back-viewers

- **Found by** an independent check of syncs, which a model ran.
- **How it showed.** Beside a bad row, a document that moved to a folder which a person had closed kept its old readers.
- **Cause.** The new folder was judged by the file's rows, some of which the store holds back.
- **Fix.** Only stored viewers and parents that stay count. The twin found two more ways to miss a wall or level: a folder that trades places with one below it, where the lower now leaves first; and a move into a folder whose own move is held back, which is now repeated in a later write.
- **Test.** `TestABadRowLeavesNoAccessThatItsTwinEnds`.
- **Cost.** What moves to a folder whose viewers are new that night has no readers through a folder until the row is mended.
