# "Grant back" made a full member of one who was walls-only

**Found** by an independent check of the console, run by a model in a browser.

**Cause.** The console undid a revocation by adding what had been typed, and no answer told it what had been there. [Ends](console-grants-back-without-end.md) had the same cause.

**Fix.** A revocation's answer has `removed_walls_only`. The console gives back only a grant that the revocation ended. That also covers an unanswered revocation that turns out to have changed nothing.

**Test.** `TestTheConsoleGrantsBackOnlyWhatGranted`, seen to fail. Its first form failed for a wrong reason: a walls-only row must name a known user.
