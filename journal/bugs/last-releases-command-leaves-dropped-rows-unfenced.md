# last-releases-command-leaves-dropped-rows-unfenced

**Found by** a model.

**How it showed.** After `finalize`, the command of release 0.4.0 withdrew a row, and an old batch brought it back. Its own stale batch replaced newer text.

**Cause.** Its withdrawals left the record's words as they were, and any load without a date counted as the latest.

**Fix.** Such a withdrawal comes after every word. A load that calls itself stale, and has no date, replaces nothing, and is told so.

**Test.** `TestAProgramWithoutDatesBringsNothingBack`.
