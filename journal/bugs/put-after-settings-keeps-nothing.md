# put-after-settings-keeps-nothing

- **Found by** an independent check of the operator's tools, run by a model.
- **How it showed.** A gateway that was catching up replaced a version without keeping it, after `--keep-superseded` was in force.
- **Cause.** A put took the setting from the mirror, without a fence.
- **Fix.** A put or patch that was planned to keep nothing checks the setting behind its request's fence before it commits, and is planned again if that has
  changed.
- **Test.** `TestAGatewayThatLagsBehindTheSettingKeepsWhatItSupersedes`.
- **What failed.** Holding up only the gateway's link to the version store didn't show it. The gateway must also be paused while the setting is saved.
