# Finishing a change of CA locked out an operator who was cut off

**Found by** a model, with a script on release 0.4.0.

**How it showed.** `rotate certificates --ca finish --skip-unreachable`, run with the operator's link down, exited with 0. The operator then reached no node.

**Cause.** That no node answered was taken to mean that all were stopped, and the old CA was dropped.

**Fix.** The old CA stays trusted until the nodes have answered. The command fails, and finishes when it is run again. An operator who also runs `--ca begin` while cut off still needs new bundles.

**Test.** `TestANewCALocksOutNeitherAnOperatorWhoWasCutOffNorARunningClient`.
