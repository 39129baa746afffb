# A rename granted what a catch-up had added only for its walls

The twin of the directory found it.

**How it showed.** A user joined a group in the gap. The restored cluster's directory emptied or deleted that group, not knowing her. After a catch-up and a rename she had its grants.

**Cause.** A rename joined every group in her record afresh.

**Fix.** A rename keeps a walls-only membership of the directory's as it is.

**Test.** `TestARecoveredDirectoryShowsNoMoreThanOneThatLostNothing`.
