# scim-lookalike-resumes-leaver

- **Found by** the check of clients, which a model ran.
- **How it showed.** Reactivating `m.strauss` resumed `m.strauß`, who had left.
- **Cause.** A second user's name was taken for a spelling.
- **Fix.** A name that another record has or had is never linked. A third name that could be either's is suspended with each, and resumed by neither.
- **Test.** `TestAClosingUnderAnyNameReachesAllOfThatPersonsAndNobodyElses`.
- **Cost.** None.
