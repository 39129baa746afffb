# A clearance that a later export raised was held back unlisted

**Found** by an independent check of clients and connectors, run by a model. `picket lift` said that nothing was held back.

**Cause.** The export's `higher_level_revoked` row came last, and confirmed the lower clearance, which dropped the request for the higher.

**Fix.** That step is left out where a pin holds the clearance lower still.

**Test.** `TestAClearanceThatALaterExportRaisesIsListed`.
