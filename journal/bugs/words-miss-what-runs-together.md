# Words missed what runs together

**Found** by an independent check of queries, run by a model. `US` missed "U.S.", and a claim's number missed "RefCLM-2026-031177".

**Cause.** Nothing cut a code or an address from a label that ran into it, and initials kept their stops.

**Fix.** A chunk's second reading cuts a known label from a code, an address may follow "Email.", and a query with two initials also seeks their other spelling. Indexing both spellings was tried first: `TestTermsNeverChange` showed that every search for "UK" would then be misscored until the postings were made again. So `U.S.` still misses "US", and `USA` "U.S.A.".

**Test.** `TestWordsThatRunTogetherAreFoundApart`.
