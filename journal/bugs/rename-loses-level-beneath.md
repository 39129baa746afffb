# rename-loses-level-beneath

- **Found by** a check of the fixes to links and claims, which a model ran.
- **How it showed.** Lifting a renamed file's kept level also lost a person's lower one.
- **Cause.** Only the kept level was carried.
- **Fix.** The levels beneath it are carried too.
- **Test.** `TestLiftingAKeptLevelUncoversNoLessAfterARename`.
- **Cost.** None.
