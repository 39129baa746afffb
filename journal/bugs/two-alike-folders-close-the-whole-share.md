# Two folders with like names closed a share

A model found it.

**How it showed.** With `Client A` and `ClientA`, every pass failed, until the lease ended.

**Cause.** The import checked the server's names for typos.

**Fix.** It doesn't.

**Test.** `AServersNamesAreTakenAsTheyAre`, in `e2e/connect/moves_test.go`.
