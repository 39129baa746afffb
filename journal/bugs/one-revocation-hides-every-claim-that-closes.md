# one-revocation-hides-every-claim-that-closes

**Found by** a model.

**How it showed.** After one temp had been revoked from a folder, every claim that left it was hidden from all handlers until somebody released it.

**Cause.** An import withheld whatever left a folder with any revoked viewer. That rule was older than departures, which keep the viewer out anyway.

**Fix.** It is withheld only if its new folder admits the revoked viewer. Otherwise it takes its departure at once. Three pages of the manual had three rules, and now link to one.

**Test.** `TestAFileLeavesARevokedFolderUnaskedUnlessItsNewPlaceAdmitsTheRevoked`.
