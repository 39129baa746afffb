# A new footer after a shift chained every id

- **Found by:** An independent check of the fixes to feeds' moves, which a model ran.
- **It showed:** The night after a shift, every footer changed. One document's expiry ended all later ones.
- **Cause.** Each old id kept its text, and gained a sentence along with the id that named it, just as in a chain of merges.
- **Fix.** Two ids have parted if their move is finished, their stored texts differ, and another document has moved to the old one.
  Text passes between them only if a stored document had it, or a new move brings it. A repeated move no longer changes a first id.
- **Test.** `TestEachRestrictionFollowsItsOwnTextThroughAShift`.
- **Cost.** `earlier_moved_to` in a stored document's description. A sentence that is new to both such ids on one night counts as neither's.
