# `audit who` cleared a misspelt id

- **Found by** a follow-up of leads, which a model ran.
- **It showed** as "No response in the trails held this", and exit 0, for `doc:memo` or `Memo`.
- **Cause.** It lacked the check of names that `who-can` has.
- **Fix.** An empty list gets that check.
- **Test.** `TestReportsOfNothingAreTrue`. `TestOnlyACrashLeavesAnUncertainRange` asked about a user whom nothing named, and now names him first.
- **Cost.** It exits with 1 for an id that nothing has ever named.
