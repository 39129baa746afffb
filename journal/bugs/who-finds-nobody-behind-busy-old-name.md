# `audit who` found nobody behind a busy old name

A tester of [the fix for renames](who-saw-misses-a-renamed-file.md), run by a model, found it. Its page was empty once another file under the old name had been read 100 times.

**Cause.** The page was cut before that file's showings were dropped.

**Fix.** Each id is read on until it has a whole page.

**Test.** `TestWhoSawFollowsAFileThroughItsRenames`.
