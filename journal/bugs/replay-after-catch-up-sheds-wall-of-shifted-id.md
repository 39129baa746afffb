# A replay after a late catch-up shed the wall of a shifted id

**Found by** an independent check of the fixes, run by a model.

**How it showed.** After the backup a feed moved a to b and gave a to a newcomer, and b was walled. After a late catch-up, a replay of a's earlier line served the text to the walled user.
The check's fuzzer showed the same for swaps and for the rest of a split, and there also after `restore --to`.

**Cause.** `isOver` drops the move since the id went on without that document, so a gets none of b's denials. Nothing in the list said which version had left a, so the line passed for the newcomer's.

**Fix.** The list has a `LostDeparture` for each such move, which counts as no applied move, and lapses when the feed repeats it. A line with an earlier time is outdated if it is the version in the backup, or the one that left.
While the id is withdrawn, any other but the old cluster's last gets the restrictions of the document that left, as a question. After `restore --to` none is outdated, since the operator may want it.

**Test.** `TestAReplayAfterALateCatchUpShedsNoWallOfADocumentThatLeftItsID`. With [the numbers of lost moves](lost-move-follows-another-document.md), the fuzzer's leaks after a replay fell from 41 to 0 in 600 late catch-ups, and from 18 to 0 in as many restores to a time.

**What failed.** Keeping the move, as a restore to a time does, ends the leak. But b's wall then stays on a, and hides the newcomer from that user after every such catch-up, with no replay at all.

**Cost.** A feed's line for a withdrawn id, or without its time at a reused one, takes one more read of the version store. After `restore --to`, the old line of a document that was split later waits in `picket review`.
So does a newcomer's edit without its `moved_at`, if it is the first line after the catch-up.

**What is left.** A draft between the backup and the move is not known by its digest. Once the newcomer is back, and if the feed never repeats the move, it replaces the newcomer like any edit.
