# misspelt-walled-group-is-accepted

- **Found by** a test of imports on the running system, which a model ran.
- **How it showed.** `group:Conflicted`, for the walled `group:conflicted`, loaded without a word.
- **Cause.** Only the entering name was checked.
- **Fix.** So is a new group or folder that differs from a restricted one only in case, form or spaces.
- **Test.** `TestRowsThatBringWallsMustNotBeMisspelt`.
- **Cost.** A small import asks about more names.
