# Retracting what `document_ids` listed erased a document in another folder

**Found by** an independent check of clients and connectors, run by a model.

**How it showed.** A feed had moved a claim out of a folder and deleted its old id. Python's `document_ids` listed that id, and its retraction followed the move.

**Cause.** The client had begun to keep ids that are out of service. The listing says where a file has moved, but said nothing of a feed's old ids, in service or not.

**Fix.** A listing by folder or condition gives each old id `leads_to`: the served ids that the store's own walk of a retraction reaches. The client leaves out an id
that leads to an unlisted one. `picket retract` asks the retraction's preview instead, which does the same walk, obeys `--spare`, and is refused by a gateway of 0.3.0, which sets no `leads_to`.

**Cost.** Such a listing reads the links of the documents that it returns.

**Test.** `test_a_folders_ids_lead_nowhere_else` and `TestAFoldersRetractionFollowsNoOldIDOutOfIt`.
