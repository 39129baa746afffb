# A returning zone denied revocations

- **Found by:** An independent check of membership and repair, run by a model.
- **How it showed:** Writes got `permission_denied` while voters were spread again.
- **Cause:** A follower relayed them to a spare that had yet to start in its place.
- **Fix:** As for [a spare's writes](spare-gateway-gets-permission-denied.md).
- **Test:** `TestACallerThatMayYetGetARoleIsToldToTryAgain`.
