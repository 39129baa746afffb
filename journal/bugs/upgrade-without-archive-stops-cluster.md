# An upgrade while the archive was away stopped every gateway

- **Found by** a tester of the fence.
- **It showed** as `unavailable` from each upgraded gateway.
- **Cause.** It needed a clearance, which 0.3.0 never saved.
- **Fix.** Until there is one, a gateway of 0.3.0 that still serves vouches for the cluster. The first upgraded gateway then saves a clearance for the rest.
- **Test.** Only that check's script, since the suite has no binary of 0.3.0.
- **Left.** A lone gateway can't tell its upgrade from the return of a fenced site.
