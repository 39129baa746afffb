# catch-up-leaves-retracted-metadata

**Found by** the check of recovery, which a model ran.

**How it showed.** A withheld value was never erased.

**Cause.** Nothing made a gateway look at the record again.

**Fix.** New withheld values clear the title's check. See [catching up late](../catching-up-late.md).

**Test.** `TestWithheldValuesAreCheckedAgainSoThatTheyAreErased`.

**Cost.** The title is withheld until that check.
