# A retraction by selection went by an old id's metadata

Found by an independent check of loads, run by a model.

**How it showed.** A feed renamed a closed claim, and reopened it. Retracting the closed claims erased it.

**Cause.** Only withdrawn old ids were passed over, and the retraction of any other follows its document.

**Fix.** A condition selects an old id in service only if all the ids that it leads to are. Otherwise it is named, and the command fails, since text that matches is still served. An old id that got a new version after its move is still judged as a document of its own.

**Tried.** The same for `--folder` alone contradicts `TestRetractByFolderOrFilter`, by which a folder covers a document whose old id it still serves.

**Test.** `TestARetractionByConditionDoesNotGoByAnOldIDsMetadata`.
