# A release in the console said "nothing was done" after it had lifted a retraction

**Found** by an independent check of [the console's basis](console-grant-outlasts-revocation.md), run by a model. That fix had caused it.

**Cause.** An answer is written to the version store, and then to the permission store. If that refused the page's basis, the page sent the whole answer again, whose expected state its own first half had changed.

**Fix.** The page gets a fresh basis just before it answers. If the second half is overtaken all the same, and a repeat would be refused, the gateway says which half holds. That covers `review --release --seen` too.

**Test.** `TestAReleaseThatIsOvertakenHalfwaySaysWhatItHasDone`, seen to fail, has the gateway's half. Only the finder's script has the page's.
