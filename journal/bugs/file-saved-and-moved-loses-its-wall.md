# A file that was saved and moved lost its wall

A model found it.

**How it showed.** Word saved a walled file under a new identity, and it was dragged elsewhere before the next pass. It was served, unlisted.

**Cause.** A share was a root by path, in which no wall follows a sentence or a name. That was meant to keep the share's own rules from following.

**Fix.** Gates are told from walls by their names. Walls follow by all four rules, and gates by none. [The design](../the-server-says-which-file-is-which.md).

**Test.** `AWallFollowsASavedFile`, in `e2e/connect/moves_test.go`. The nights no longer excuse it.
