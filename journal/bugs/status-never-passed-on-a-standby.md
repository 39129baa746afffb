# `status` never passed on a standby

A model found it, in a check of release 0.4.0.

**How it showed.** A rolling restart stopped at a standby's first node.

**Cause.** Its gateways are never ready.

**Fix.** A gateway that only a standby's hold keeps from serving counts as ready while the standby is within 10 s, with a warning. `/readyz` still fails.

**Test.** `TestAStandbyPassesStatusAndADrillIsToldToStopNothing`.
