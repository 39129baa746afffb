# A move advised `picket lift --all` for nothing

A model found it.

**How it showed.** Moving a folder's last file made the pass say that a change was held back, though none was.

**Cause.** The gate that shut the old folder followed the file, and was listed before the pass took it down.

**Fix.** Gates follow no file.

**Test.** `NewRulesGetNewBytes`, in `e2e/connect/moves_test.go`.
