# A namesake in another share depended on the order of passes

A model found it.

**How it showed.** A walled file was rewritten, and moved to another share under its name. If the new share was read first, the wall was lost. A retracted one was served in either order.

**Cause.** The old share looked for a missing file only among its own new ones. And a retracted document is never withdrawn, so no other share took it for missing.

**Fix.** The import that first misses a restricted file also suspects its namesakes in other shares, if at most two files have that name. A retracted file counts as missing once its share has recorded the loss. A retraction still doesn't reach a rewritten namesake that was loaded before that: only a put can carry one as a question.

**Test.** `ANamesakeInAnotherShareIsSuspected`, in `e2e/connect/moves_test.go`.
