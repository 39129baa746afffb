# late-scim-add-undoes-revocation

- **Found by** an independent check, which a model ran.
- **How it showed.** A PATCH that had lain in a paused gateway added a member whom a feed had removed meanwhile.
- **Cause.** A request's later steps took the point of its first as their basis, which forgave every write before that.
- **Fix.** Every step keeps the basis of the request's arrival. The command names the revisions of the request's earlier steps, and the store passes over only their closings.
- **Test.** `TestADirectorysLateAdditionYieldsToAFeedsRevocation`.
- **Cost.** A field in the log's commands.
