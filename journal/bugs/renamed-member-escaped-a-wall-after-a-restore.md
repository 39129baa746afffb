# A renamed member escaped her group's wall after a restore

A model found it, in a check of release 0.4.0.

**How it showed.** `restore --to` repeated SCIM's removal of Ana. She was renamed and put back, and the group's next wall didn't hold for her.

**Cause.** The mark that makes a held-back membership bring its walls stayed on the old name's pin. A membership that came and went after the restored time had no mark at all.

**Fix.** The mark is carried with the revocation, and every repeated removal of a feed's gets one.

**Test.** `TestARenamedMemberWhoIsPutBackIsBehindHerGroupsWalls`.
