# Merges in reverse missed a retraction if one was named late

- **Found by** a follow-up of [merges named late](reversed-merges-named-late-keep-readers.md), which a model ran.
- **It showed** when c named b, b gained the text of the retracted a, and only a third import named a. c still served that text.
- **Cause.** The gateway looked in earlier takers only for what b gained in the put that named a, which was nothing.
- **Fix.** An earlier taker also counts if it has a retracted clause of a, or all that b has of a, if that is over three quarters (`takersOfWholes`).
  Less isn't enough, since a footer would then retract or expire a whole innocent document.
- **Test.** `TestARetractionOrExpiryFollowsMergesInReverseThatAreNamedLate`.
- **Left.** The expiry or whole retraction of a doesn't reach a taker that has only part of it.
- **Script.** `late-named-merge-misses-taker-of-part` shows what is left.
