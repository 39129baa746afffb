# A Chinese synonym had "no word"

**Found** by an independent check of queries, run by a model. The rule was refused.

**Cause.** The check knew only scripts with spaces.

**Fix.** It takes both kinds.

**Test.** `TestABadLineIsNamed`.
