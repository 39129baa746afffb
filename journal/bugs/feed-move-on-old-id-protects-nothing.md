# feed-move-on-old-id-protects-nothing

- **Found by** the check of imports, which a model ran.
- **How it showed.** A feed put a renamed file's old id in a walled folder, and the walled user read on.
- **Cause.** Only a person's move was forwarded.
- **Fix.** The new id gets the folder's walls and level, and leaves the folder that the move would have taken it from.
- **Test.** `TestAFeedsMoveOfAnOldIDBringsTheFoldersWalls`, `TestARenamedFileLiesWhereItWouldHaveOrNowhere`.
- **Cost.** The file lies in no folder until the feed names its new id, or someone lifts that.
