# A file that was put back kept its wall against a revoked group

**Found** by an independent check of the fixes, run by a model.

**How it showed.** A file from which a group was revoked went to another folder and back. A member who had read it by the first folder's group stayed walled off.

**Cause.** The return is judged as a move too, in which that group is new.

**Fix.** When a document leaves a folder in which it had no such wall, the store notes a digest of its exclusions and of the viewers there. A return with the same digest ends
the walls for its own exclusions, and makes none. A new exclusion voids the digests. None is noted of a place that has yet to be judged in full.

**Test.** `TestAReturnEndsTheWallAgainstARevokedGroupWhoeverViewedThePlacesBetween`, seen to fail. Three beside it show where the wall must stay.
In 9,000 random histories, a reader was shut out after a return in 276, and 1,739 before. Two leaked before and after, by [a late judgement](large-load-judges-move-by-later-place.md) and [a second return](second-return-passes-folders-new-viewer.md).

**Tried first.** A place where the wall had stood all along was to be no new reason for it. That leaked in three more of those histories, since a group's wall then stood in
for a member's and ended before it. It also missed the commonest case, in which the return itself makes the wall.

**Still open.** A file that moves with its folder has no digest, and one joiner among the viewers changes it (`put-back-folder-keeps-revoked-groups-wall`). The wall is listed for `picket lift`.
