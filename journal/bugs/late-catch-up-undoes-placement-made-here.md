# late-catch-up-undoes-placement-made-here

**Found by** a test of the fixes to catch-up, which a model ran.

**How it showed.** A person's placement that changed nothing was replaced by a feed's lost move.

**Cause.** It leaves only a pin, and catch-up looked only at the fact.

**Fix.** A pin that a client has closed here counts as a person's choice.

**Test.** `TestALateCatchUpFollowsRenamedLeaversAndKeepsPlacements`.

**Cost.** The placement is walls-only until it is repeated, and the feed's folder gives its present walls too.
