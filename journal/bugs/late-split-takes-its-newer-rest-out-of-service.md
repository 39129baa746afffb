# late-split-takes-its-newer-rest-out-of-service

**Found by** a model, which was testing [the rule for moves](../a-move-takes-effect-at-one-point.md).

**How it showed.** An edit of the rest of a split came before the split. The late split withdrew it, and its own line was outdated, so nothing served the rest.

**Cause.** The move was recorded before the line that proves the stored version newer. An import had always done that.

**Fix.** The record has that proof. An import sends the `source_version` of such lines first.

**Test.** `TestALateSplitLeavesItsNewerRestInService`.
