# A broad group's revocation hid a moved file from everybody

Mended for clusters with up to 200,000 memberships, and open for larger ones.

- **Found by** an independent check of moves, run by a model. The fix for [ends that a move lifted](feed-move-out-of-revoked-folder-is-served.md) caused it.
- **It showed** once "everyone" had been revoked from a top folder. A move to a subfolder that another group views then walled all staff off.
- **Cause.** Memberships are stored by their members, so the store presumed that the two groups share some who would gain.
- **Fix.** It lists the members, with one scan for the request, and walls off only those who would gain. The presumption stands if over 50 would,
  since walls grow with files × users, and once a request has compared 300,000 members. Files that go the same way share one comparison.
- **Cost.** Such a request holds the store for that scan. In a larger cluster the first one scans all memberships, and notes that no other should.
- **Not chosen.** A wall against the group that is added also shuts out those who read before. An index of members by group would serve every size, but
  is a second key for each membership, and one that it missed would be a leak.
- **Test.** `TestARevokedGroupsWallIsAgainstThoseOfItsMembersWhoWouldGain`, `TestFilesThatGoTheSameWayShareTheComparisonOfMembers`,
  `TestARevokedGroupIsWalledOffWholeIfManyWouldGainOrTheyCannotBeListed`.
