# `check` hung the Python client

- **Found by** an independent check of the clients, which a model ran.
- **It showed** as a client whose every call waited for ever, once `check` was given a generator that searched.
- **Cause.** The generator ran on the event loop's thread, and waited there for that loop.
- **Fix.** The blocking client reads it on the caller's thread.
- **Test.** `test_check_takes_a_generator_that_calls_the_client`.
- **Cost.** None.
