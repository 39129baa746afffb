# late-catch-up-misses-renamed-leaver

**Found by** a test of the fixes to catch-up, which a model ran.

**How it showed.** Users whom the old directory had deactivated or taken out of a group went on reading, once SCIM had renamed them here.

**Cause.** The rename had closed the old name here too, so the old cluster's facts looked like no news.

**Fix.** SCIM's records are compared by id with the backup's. What the user has lost there is repeated under the present name, and listed.

**Test.** `TestALateCatchUpFollowsRenamedLeaversAndKeepsPlacements`.

**Cost.** It counts as done by hand, so a person must undo it.
