# A revocation under a file's old id didn't say that its user still read the file

**Found by** a model, in tracing [a lead](../leads-of-0.3.1.md).

**How it showed.** A file had moved to a folder that a user viewed. `picket revoke` of their grant on its old id said only "Saved".

**Cause.** The revocation follows the file, but the search for what still allows it looked only at the id that was named.

**Fix.** From protocol 7 it also looks at the exact later ids.

**Test.** `TestARemovalUnderAnOldIDSaysWhatStillAllowsTheNewOne`.
