# Merges in reverse kept the last host's readers after an edit

- **Found by** a follow-up of known gaps, which a model ran. See [merges in reverse](merges-imported-in-reverse-keep-last-hosts-readers.md).
- **It showed** when c named b, then b gained a sentence of its own, and then b took a's text and named a. Readers of c who couldn't read a kept its text.
- **Cause.** The importer and the gateway followed only the moves from b's present version.
- **Fix.** Both follow those from earlier versions too. Since b may have had another document then, a taker that shares none of b's own text
  needs most of what comes from a, or all of it if that replaces b's text. For retractions, holds and expiry, any earlier taker needs most of what b gains.
- **Test.** `TestMergesInReverseCloseWhateverHappensInBetween`, `TestARetractionOrExpiryFollowsMergesInReversePastAnEdit`, and for the other side
  `TestAMoveToAReusedIDSparesThoseThatHaveLeftIt`.
- **Cost.** A move to an id has the importer read every document that ever named that id. The gateway reads the takers of the last 16 versions that had any.
  A taker whose shard is down is compared with a, unless the move replaces b's text.
