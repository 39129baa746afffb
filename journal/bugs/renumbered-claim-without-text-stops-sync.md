# renumbered-claim-without-text-stops-sync

**Found by** a model.

**How it showed.** One line with `moved_from` and a damaged file made a sync write nothing. The next night's line lacked the move, and the new id was served to a walled user.

**Cause.** The reader took a move without text for a fatal error.

**Fix.** Such a line is named like any other without text, and its move is recorded.

**Test.** `TestALineWithoutTextStillMakesItsMove`.
