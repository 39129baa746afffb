# A refused move was applied when it was repeated

**Found by** a model, with a script, while testing the first fixes of 0.4.1.

**How it showed.** A put with `moved_from` was refused for its `expected_version`. The same request, with the same `request_id`, later got another answer.

**Cause.** The gateway foresaw the conflict, so that no move would be recorded, and refused without the store. That left no receipt.

**Fix.** It sends a command that changes nothing and carries the refusal, which the receipt keeps. A repeat whose moves are unrecorded asks the store in the same way, where it used to assume that the id had been reused. My first command had no puts, and the gateway panicked on the shorter result.

**Test.** `TestAMoveThatWasRefusedGetsTheSameAnswerAgain`.
