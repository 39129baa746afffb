# Retracting a document's old ids stopped all retractions

A model found it.

**How it showed.** One request retracted, or dated, the 1,825 ids that a rate table had had. The version store applied nothing else for over ten seconds.

**Cause.** Each id walked and decoded the whole rest of the chain, twice.

**Fix.** One walk serves all of a request's ids, and such a request has a budget (`../the-version-stores-budget.md`).

**Test.** `TestClosingAllOfADocumentsIDsTakesStepsInProportion`, in `internal/store/versions`.
