# `hold --release` said "Released" where there was no hold

- **Found by** a follow-up of leads, which a model ran.
- **It showed** for a mistyped id, while the right document stayed held.
- **Cause.** The store's result didn't say.
- **Fix.** It does, in the receipt, and the command prints that nothing changed.
- **Test.** `TestReportsOfNothingAreTrue`.
- **Cost.** `ReleaseHoldResponse` has `had_none`.
