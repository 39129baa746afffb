# `audit verify` failed on a quiet day

A model found it, in a check of release 0.4.0.

**How it showed.** A range without searches exited with 1, as a leak does.

**Cause.** Any empty range was a finding, though the anchors show the trail to be whole.

**Fix.** It is one only if the cluster didn't run then, or its responses are too old to check.

**Test.** `TestADayWithoutSearchesPassesItsAudit`.
