# An overtaken connector reopened a closed file

A model found it.

**How it showed.** A connector was paused in a pass, and a second loaded an edit and a closing. The first woke, put the old text back, and took the gate down.

**Cause.** Only a lock in `--state` kept two apart.

**Fix.** [Each write replaces the source's note](../a-connector-writes-in-its-turn.md), by compare-and-set.

**Test.** `TestAnOvertakenPassClosesAndOpensNothing`, and `AnOvertakenConnectorOpensNothing` in `e2e/connect/turns_test.go`.
