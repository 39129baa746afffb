# late-copy-ends-forwarding

- **Found by** the follow-up of leads, which a model ran.
- **How it showed.** A `copy_restrictions` that hung in a proxy cut the links of a later rename.
- **Cause.** Links were outside the guard against late writes.
- **Fix.** Leaving an id closes a key, and copying to that id opens it.
- **Test.** `TestALateCopyEndsNoLink`.
- **Cost.** None.
