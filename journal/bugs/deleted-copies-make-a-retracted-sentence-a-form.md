# deleted-copies-make-a-retracted-sentence-a-form

**Found by** a model.

**How it showed.** Three copies of a retracted sentence were deleted on the night when a new file quoted it. That file was then the only one to serve it.

**Cause.** The copies counted as serving it, so it passed for a form.

**Fix.** Only files count that still have the sentence after the import.

**Test.** `TestCopiesThatGoMakeNoForm`.
