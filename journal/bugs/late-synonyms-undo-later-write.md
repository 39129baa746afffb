# A late write of synonyms undid a later one

**Found** by an independent check of clients, run by a model. An abandoned `remove_all` wiped rules that had been loaded again.

**Cause.** A write that changed nothing was skipped, and so closed no key.

**Fix.** It is always made.

**Test.** `TestAWriteOfSynonymsThatChangesNothingIsRecorded`.
