# A release applied a list that waited for the operator

A model found it, in a check of the work on 0.4.1. Release 0.4.0 has it too.

**How it showed.** A catch-up left a list to be looked through. `release` applied it unread, and retracted a corrected claim.

**Cause.** A release from an archive applies its own lines, which share a file with the catch-up's.

**Fix.** The origin records that the operator has been told to look, and nothing else applies the list then.

**Test.** `TestAReleaseAppliesNoListThatWaitsForTheOperator`.
