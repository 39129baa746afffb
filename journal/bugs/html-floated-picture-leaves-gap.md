# A floated picture, or cancelled generated text, left a gap in a sentence

**Found** by an independent check of the fixes to file formats, run by a model. The fixes that leave gaps for pictures and for `::after` had caused it.

**Cause.** The first knew `align` but not `float`. The second took any rule with `content` for the one that wins.

**Fix.** A floated picture is decoration. `cancels` asks the cascade for the strongest `content` and `display`. It counts only a sure rule with a value that is known to be empty, since a browser drops one that it can't read.

**Test.** `TestHTMLLeavesNoGapForWhatStandsInNoSentence`, seen to fail.

An independent check of the fix, run by a model, found two gaps that it had lost: `all` undoes a `display: none`, and nothing floats in a flex line. Both are cases of that test now.
