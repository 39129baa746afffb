# malformed-row-keeps-leaver

- **Found by** a lead from an independent check; a model wrote and ran the script.
- **How it showed.** One row with a stray quote refused a whole sync, and the leaver and the suspended user in it read on.
- **Cause.** Reading stopped at the first error. So did a contradiction, or a cycle of folders.
- **Fix.** The sync [leaves bad rows out](../bad-rows.md), applies what the rest closes, grants nothing, names them, and exits with 1.
- **Test.** `TestABadRowKeepsNoLeaverAndGrantsNothing`, `TestADamagedFileWipesNobody`.
- **Cost.** A rule whose own row is damaged past recognition is removed until the file is mended. If the mended file equals the one before, it needs `--as-of`.
