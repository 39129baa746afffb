# A paused site woke without its archive, and served past its fence

- **Found by** a tester of the fence.
- **It showed** as revoked text, for as long as the archive was away.
- **Cause.** An unchanged term counted as proof that the permission store had run on. Replicas that all stand still hold no election.
- **Fix.** A replica tells its readers when its loop last stood still for 4 s. That ends the clearance, and only a gateway that is still cleared renews it. Distrusting every gateway that had lapsed would have stopped a lone one after its own pause, and missed one that restarts.
- **Test.** `TestAClusterThatStoodStillWaitsForItsArchive`, `TestOnlyALaterStandstillEndsAClearance`.
- **Left,** by reading: a pause that the clocks don't show, and one that begins after the archive has answered a look but before the gateway has taken the answer.
