**Outdated:** this is now a rule, and takes one lift. See [departures](../departures.md).

# A file that is put back keeps its wall against a revoked group

This is still open. Two fixes leaked.

**Found** by an independent check of the fixes, run by a model.

**How it shows.** A file from which a group was revoked goes to another folder and back, alone or with its folder. A member who had read it by the first folder's group
is walled off. The wall is listed for `picket lift`.

**Cause.** The return is judged as a move too, in which that group is new.

**Tried first.** A place where the wall had stood all along was to be no new reason for it. That leaked in three of 9,000 random histories, since a group's wall then stood in
for a member's and ended before it. It also missed the commonest case, in which the return itself makes the wall.

**Tried, and undone** (987df9e0). When a document left a folder in which it had no such wall, the store noted a digest of its exclusions and of the viewers there. A return with the
same digest ended the walls for its own exclusions. In those histories, a reader was then shut out after a return in 276, and 1,739 before. They showed no new leak, only
[a late judgement](large-load-judges-move-by-later-place.md) and [a second return](second-return-passes-folders-new-viewer.md). But a check found two, of
[a folder that was opened as the document left](return-to-folder-opened-as-it-left.md) and of [text that was merged in](return-after-merge-sheds-parts-revocation.md).

**Tests.** The undoing removed the two assertions that the member reads again. The scripts make them now. Those that say where a wall must stay are kept.
