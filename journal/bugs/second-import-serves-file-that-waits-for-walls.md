# A second import served a file that waited for over 16 walled ones

**Found** by an independent check of [the same fix for retractions](second-import-serves-file-that-waits.md), run by a model.

**Cause.** That kept a cut undated only for what passes with a put. A file that waits has been given no walls either.

**Fix.** Every giver of a file that waits keeps its cut undated.

**Test.** `TestAFileThatWaitsForItsFolderAloneWaitsUntilItIsAnswered`, now with walls, seen to fail, and the finder's script.
