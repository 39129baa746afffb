# scim-large-removal-never-ends

- **Found by** an independent check, which a model ran.
- **How it showed.** A PATCH that removed 12,000 members got 503 at every repeat, and most read on. Large additions never ended either.
- **Cause.** Each step saved the group's record with the basis of the request's arrival, so it was late for the step before. After 250 ms a basis is not renewed.
- **Fix.** A step that only removes leaves the group's record alone. Any other is excused the request's own earlier steps. Taking the last of those as the basis was tried first, and leaked (`late-scim-add-undoes-revocation`).
- **Test.** `TestARemovalIsNotLateForItsOwnEarlierSteps`, `TestADirectorysRequestOfManyStepsEnds`.
- **Cost.** None.
