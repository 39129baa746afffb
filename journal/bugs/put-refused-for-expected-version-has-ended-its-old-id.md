# put-refused-for-expected-version-has-ended-its-old-id

**Found by** a model, which was testing [the rule for moves](../a-move-takes-effect-at-one-point.md).

**How it showed.** Another write broke a put's condition while its text was staged. It failed as `failed_precondition`, though its move had ended the old id.

**Cause.** Only the codes that invite a repeat were rewritten.

**Fix.** After the record, a refusal that would be final is `aborted`, keeps its reason, and says that the old ids have ended.

**Test.** `TestAPutThatHasEndedAnIDNeverSaysThatNothingWasDone`.
