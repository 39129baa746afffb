# A change during a shard's search dropped a result

- **Found by** the script of [another bug](revoked-documents-set-scores.md), which a model ran on an overloaded machine.
- **It showed** in one answer of 1,835. It was weighed by a document that it didn't list, and wasn't `partial`.
- **Cause,** from the code. A shard named the revisions that it had when the search began. The gateway took those for the newest that the search could have seen.
  A revocation that was applied meanwhile removed a chunk that the answer's older snapshot still allowed. So could a retraction, for as long as missing content held the shard's revision back.
- **Fix.** The reply also names the last changes that the replica had begun to apply, and the gateway moves its snapshot past those.
- **Test.** `TestAReplyNamesARevisionThatWasBeingAppliedDuringItsSearch`, `TestAnAnswerReflectsWhatItsShardHadBegunToApply`.
- **Cost.** A few more searches take a second fence.
