# The directory could not remove a member after a late catch-up

A model found it, in a check of release 0.4.0.

**How it showed.** SCIM removed Ana from a group in the gap, and renamed her afterwards. After the catch-up she read on, even once the group was deleted.

**Cause.** Her old name's membership was gone in both clusters, so nothing was revoked. But the list copied the deletion of the key by which the group finds her.

**Fix.** What the directory closed is found by her id, and closed under the name that she has here. No list deletes that key while the membership stands.

**Test.** `TestARecoveredDirectoryShowsNoMoreThanOneThatLostNothing`, `TestTheDirectoryFindsAMembershipThatAListHasLeftStanding`.
