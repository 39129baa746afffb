# A replay after a late catch-up sheds the wall of a shifted id (open)

**Found by** an independent check of the fixes, run by a model.

**How it shows.** After the backup a feed moves a to b and gives a to a newcomer, and b is walled. After a late catch-up, a replay of a's earlier line serves the text to the walled user.

**Cause.** `isOver` drops the move since the id was reused, so a gets none of b's denials. Nothing in the list says which version left a, so the line passes for the newcomer's.

**What failed.** Keeping the move, as a restore to a time does, ends the leak. But b's wall then stays on a, and hides the newcomer from that user after every such catch-up, with no replay at all.

**Left to try.** List a record of the departure, with the digests of the versions that left, which `checkReplay` reads but which doesn't count as an applied move. That is a new format.
