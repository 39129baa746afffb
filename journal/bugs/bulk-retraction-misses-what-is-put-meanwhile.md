# A bulk retraction missed what was put meanwhile

**Found by.** The manual admitted it.

**How it showed.** `retract --folder` exited with 0, and a document that was put between its listing and its retraction stayed served.

**Cause.** It listed once.

**Fix.** It lists again until no match is served, and fails after five rounds.

**Test.** `TestAFoldersRetractionCoversWhatIsPutMeanwhile`.
