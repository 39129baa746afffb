# A repeated hold or purge got another answer

- **Found by** a recorded run, which a model ran.
- **It showed** after a later put: the purge's repeat was `not_found`, and the hold's lost `partly_erased`.
- **Cause.** Both answers were worked out afresh. A hold's dry run could also refuse a repeat.
- **Fix.** The store's result has the flag and the purge's record, and the store gives every refusal.
- **Test.** `TestARepeatedHoldOrPurgeGetsItsFirstAnswer`.
- **Cost.** A hold's repeat lacks the flag if its receipt is from release 0.1.2.
