# A paused site woke without its archive, and served past its fence

- **Found by** a tester of the fence.
- **It showed** as revoked text, for as long as the archive was away.
- **Cause.** An unchanged term counted as proof that the permission store had run on. Replicas that all stand still hold no election.
- **Fix.** A replica tells its readers when its loop last stood still for 4 s. That ends the clearance, and only a gateway that is still cleared renews it. Distrusting every gateway that had lapsed would have stopped a lone one after its own pause, and missed one that restarts.
- **Test.** `TestAClusterThatStoodStillWaitsForItsArchive`, `TestOnlyALaterStandstillEndsAClearance`.
- **Also.** An answer from before a pause clears no gateway (`TestAnAnswerFromBeforeAPauseClearsNoGateway`). A clearance ends by either clock, since the monotonic one stops with a suspended machine; that has no test.
- **Left.** A pause that no clock shows can't be told from running on without the archive, which must serve.
