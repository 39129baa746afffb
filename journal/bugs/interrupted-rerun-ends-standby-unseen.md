# An interrupted repeat of `restore --standby` ended the standby unseen

- **Found by** an independent check of the operator's tools, run by a model.
- **It showed** as a standby that no longer followed, with a lag of 0 and no warning.
- **Cause.** The command saved `Standby` as false until it had done its part, and gateways then drop their state.
- **Fix.** A standby stays one throughout a repeat with `--standby`. The gates and their heartbeat keep the gateways out meanwhile, as during a release. If the command stalls for 3 s, a gateway takes over and the command fails.
- **Test.** `TestAStandbyFollowsOnAfterARepeatOfItsRestoreFails`.
