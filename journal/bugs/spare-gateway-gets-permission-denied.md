# A spare's writes were denied

- **Found by:** An independent check of membership and repair, run by a model.
- **How it showed:** The admin key's revocations got `permission_denied`.
- **Cause:** A replica with an empty disk took the gateway for a bare spare.
- **Fix:** A call that is refused while either end is a spare gets `unavailable`.
- **Test:** `TestACallerThatMayYetGetARoleIsToldToTryAgain`.
