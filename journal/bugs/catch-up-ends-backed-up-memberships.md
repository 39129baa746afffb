# catch-up-ends-backed-up-memberships

- **Found by** a check of the earlier fixes to catch-up, which a model ran.
- **It showed** as users locked out under one name, after a feed had added another.
- **Cause.** The store forwarded catch-up's walls-only stand-ins as closings.
- **Fix.** They go in a command with `stand_ins`, which ends no grant under other names.
- **Test.** `TestALateCatchUpKeepsHeldTextAndMembershipsAndNamesTheRest`.
- **Cost.** A new field in the log.
