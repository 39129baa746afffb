# An ignored column `inactive_since` let a leaver in for good

**Found** by an independent check of clients and connectors, run by a model. `sync --ignore-column inactive_since` granted a row with a date of 2020.

**Cause.** One word, such as `since` or `approved`, made a heading that of a start, whatever its other words were.

**Fix.** A past date passes only if every word of its heading is known.

**Test.** `TestAPastDatePassesOnlyIfAllOfItsHeadingIsKnown`.

A check of the fix found that `last_valid_timestamp` still passed. `last` now counts only before a word like `modified`.
