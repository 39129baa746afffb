# A CSV with bare carriage returns loaded as empty

Found by an independent check of loads, run by a model.

**How it showed.** Its walls were dropped, with exit 0.

**Cause.** With a fourth column, the whole file passed for a header.

**Fix.** A file in which a bare carriage return comes before a name is refused.

**Test.** `TestRowsAfterABareCarriageReturnAreNoColumnsOfTheHeader`.
