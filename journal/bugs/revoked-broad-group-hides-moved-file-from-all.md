**Outdated:** mended by [departures](../departures.md).

# A broad group's revocation hides a moved file from everybody

This is still open.

- **Found by** an independent check of moves, run by a model. The fix for [ends that a move lifted](feed-move-out-of-revoked-folder-is-served.md) caused it.
- **It shows** once "everyone" has been revoked from a top folder. A move to a subfolder that another group views then walls all staff off.
- **Cause.** Memberships are stored by their members, so the store presumes that the two groups share some who would gain.
- **Tried, and undone.** The store listed the members, with one scan for the request, and walled off only those who would gain, up to 50 for a file.
  An independent check of the fixes, run by a model, found that worse than the bug:
  - Nothing bounded the walls of a load. 10,000 documents and 40 shared members made 400,000. The move took over a minute instead of 2 s,
    and the sync that moved them back timed out, as did its repeat.
  - The wall against the whole group had covered other gaps, such as [a first parent in a large load](large-loads-first-parent-sheds-revocation.md), which then leaked more widely.
- **Not chosen.** A wall against the group that is added also shuts out those who read before. An index of members by group
  is a second key for each membership, and one that it missed would be a leak.
- **Test** of the undoing: `TestARevokedGroupGetsOneWallForEachFileThatMoves`, seen to fail with the narrowing.
