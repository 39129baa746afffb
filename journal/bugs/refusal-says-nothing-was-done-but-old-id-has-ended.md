# refusal-says-nothing-was-done-but-old-id-has-ended

**Found by** a model, which was testing [the rule for moves](../a-move-takes-effect-at-one-point.md).

**How it showed.** The embedding service refused a put that had recorded its move. The answer was final, and said that nothing was done.

**Cause.** The refusal was passed on as it was.

**Fix.** It is `aborted`, and says that the old ids have ended and no text was stored.

**Test.** `TestAPutThatHasEndedAnIDNeverSaysThatNothingWasDone`.
