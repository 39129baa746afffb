# A purge's receipt omitted the import's cache and the slow log

An independent check of the operator's reports, run by a model, found it. Both still had traces of the text.

**Cause.** The receipt knew only of nodes and backups.

**Fix.** It names the gateways' logs if they have ever had the text of searches, and the command names the caches in this host's default places. Neither is erased.

**Test.** `TestARestoredClusterVouchesForNothingThatItCannotKnow`.
