# repeated-lowering-pins-nothing-after-restore

**Found by** an independent check of the operator's tools, which a model ran.

**How it showed.** A lowering and a placement, repeated after a restore, pinned nothing, and the feed opened both.

**Cause.** A person's write of the present value did nothing.

**Fix.** A clearance is always pinned. A parent is pinned in a store that was restored or is on hold for a loss. See [catching up late](../catching-up-late.md).

**Test.** `TestARepeatedLoweringOrPlacementHoldsTheFeedBack`.

**Cost.** The feed's next change is held back, unless it has first repeated the present value.
