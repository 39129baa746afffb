# A joiner read a file that was closed to her new group

A model found it.

**How it showed.** A file was closed to a group while the share's connector was away, and ana then joined it. She was served the file, which she never could open.

**Cause.** A share waited for its directories, and a directory for no share.

**Fix.** [It now waits, or keeps her out of that share](../a-joiner-waits-for-the-shares.md).

**Test.** `directory/joiners_test.go`, and `AJoinerGetsNothingThatHerGroupHasLost` in `e2e/connect/turns_test.go`.
