# A second import served a file that waited for an answer

Its fix has been [replaced](../suspects-that-cannot-be-loaded-yet.md).

**Found by** an independent check of the fixes, run by a model.

**How it showed.** Seventeen retracted files were replaced by a reworded one. The import left it out and exited with 1. The same import, run again, served it and asked nothing.

**Cause.** [The earlier fix](unfinished-import-sheds-retraction-or-expiry.md) kept cuts undated for a file that was left to another key, but not for one that waits. Once they are dated, no import suspects a file by its folder alone.

**Fix.** `PutOffCuts` leaves a cut undated while such a suspect waits.

**Test.** `TestAFileThatWaitsForItsFolderAloneWaitsUntilItIsAnswered`, which was seen to fail. It first expected a kept link to pass a chunk's retraction to other words, which no link does.

**Cost.** Files that come to that folder before the answer wait too.
