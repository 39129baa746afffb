# withheld-title-served-as-metadata

**Found by** the check of the index, which a model ran.

**How it showed.** A withheld title came back in lists, chunks' metadata, context and filters.

**Cause.** Only the plain map was compared with the title, and only with the present one.

**Fix.** All values are compared with the marks of every withheld title, and join `withheld_values`. Those of a doubted title are not erased. Records of 0.1.2 lack a mark that says this was done, so gateways check them once.

**Test.** `TestAWithheldTitleIsWithheldAsAValueInEveryVersion`.

**Cost.** Two new kinds of entry in `withheld_values`.
