# An account that was locked for good was still served

A model found it.

**How it showed.** `pwdAccountLockedTime` was `00000101000000Z`. The server refused her login for good, and Picket kept her groups' documents open.

**Cause.** The text was compared with one spelling of that time.

**Fix.** It is read as a time. Any that is not after the start of 1970, or can't be read, is permanent.

**Test.** `TestALockIsForGoodInAnySpelling`, in `directory/plain_test.go`.
