# A folder's retraction erased a document by its old id

**Found by** an independent check of bulk retractions, run by a model.

**How it showed.** A feed renamed a claim from folder `a` into `b`, and kept the old id. `retract --folder a` erased the claim.

**Cause.** Only a selection with conditions passed over old ids in service, and it worked out their moves by itself.

**Fix.** Any selection asks the gateway's preview what the retraction of its old ids would reach. It passes over those that would reach a feed's
document outside it, names them, and exits with 1. That also covers an old id that has had a line since its move, which the earlier code took for a document of its own.

**Test.** `TestAFoldersRetractionFollowsNoOldIDOutOfIt`. `TestRetractByFolderOrFilter` had expected the renamed document to go, and now expects it to stay.
