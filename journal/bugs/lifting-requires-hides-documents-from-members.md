# Lifting a `requires` hid documents from the group's members

An independent check of the index, run by a model, found it. They found nothing until the shard heard of it.

**Cause.** Hints left out the groups that no rule named at the gateway's snapshot, though a shard that is behind may still have such a rule.

**Fix.** Hints name all of a user's groups, and the mirror no longer counts mentions. A search's request is larger for a user in many unused groups.

**Test.** `TestAStaleShardHidesNothingThatWasAlwaysVisible`, and the mirror's twin.

A user who also leaves the group before the shard has heard of the lifting finds the documents late, as after any grant.
