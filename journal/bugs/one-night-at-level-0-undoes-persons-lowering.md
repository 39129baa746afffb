# One night at level 0 undid a person's lowering

**Found by** a model, with a script on release 0.4.0.

**How it showed.** A person took a clearance away. The feed had level 0 for one night and 3 the next, which was granted.

**Cause.** A clearance no higher than the person's agreed to the pin at once.

**Fix.** [One way for a source to agree](../one-way-to-agree.md).

**Test.** `TestAFeedAgreesToARevocationOnlyAfterThirtyDays`, in `store/permissions`.
