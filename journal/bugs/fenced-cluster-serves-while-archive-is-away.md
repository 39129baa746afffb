# A fenced cluster served while its archive was away

- **Found by** an independent check of archives and restores, run by a model.
- **It showed** as revoked text, after the old site came back before its archive was mounted.
- **Cause.** Any failure of the first look let the gateway serve.
- **Fix.** The permission store names the last leader under which a gateway knew that it wasn't fenced. Without the archive, a gateway starts only under that leader.
- **Test.** `TestAFencedClusterAnswersNothingFromItsStart`. `TestOnlyAClusterWhoseStoresWereDownWaitsForItsArchive` has the other side.
- **Cost.** A cluster that restarts whole needs its archive, or `picket archive stop`.
