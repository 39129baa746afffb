# A forked Python process could inherit a held lock

- **Found by** an independent check of the fixes to the clients and readers, which a model ran.
- **It showed** as a child whose first call never returned, if other threads were calling at the fork.
- **Cause.** The fix for `close` took the client's lock around every call's start, so a fork often copied it held.
- **Fix.** Each process has its own lock.
- **Test.** `test_a_forked_process_can_use_the_client`, which now forks with the lock held.
- **Cost.** None.
