# An edit that kept size and date gave new readers the old text

A model found it.

**How it showed.** A name was blacked out, and the file then opened. The new reader was served the name.

**Cause.** Samba tells of no such write, and a change of rules read no file.

**Fix.** Bytes count only for the path and rules that they were read under, those of the folders above included.

**Test.** `NewRulesGetNewBytes`, in `e2e/connect/moves_test.go`.
