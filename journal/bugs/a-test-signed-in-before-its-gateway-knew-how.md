# A test signed in before its gateway knew how

**Found by** CI, once.

**How it showed.** In `TestConsoleInDailyUse`, the login page said that sign-in "is not set up", just after `picket sign-in` had returned.

**Cause.** By reading: the page asks for the provider without a credential, and the gateway answers from its mirror, which hears of a write a moment after that is acknowledged. I didn't reproduce it.

**Fix.** The test waits until the gateway names the provider. Its assertions are the same.

**Test.** The same one.
