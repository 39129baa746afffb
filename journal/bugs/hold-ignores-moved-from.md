# hold-ignores-moved-from

**Found by** the check of holds and audit, which a model ran.

**How it showed.** A feed renumbered a held document. The new id had no hold, and its next edit destroyed a version.

**Cause.** A put inherited marks, but only a withdrawal passed holds.

**Fix.** Each link passes its giver's holds before the put is applied. A gateway whose put is sent back learns from a dry run which documents need copies. See [links between versions](../links-between-versions.md).

**Test.** `TestAHoldFollowsEveryGiverThatALoadNames` in `e2e/`, and `TestAHoldPassesOverAFeedsLinkOnce`.

**Cost.** A load that takes text from a held document is planned twice, with a dry run.
