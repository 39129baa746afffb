# Closing the Python client hung other threads

- **Found by** an independent check of the clients, which a model ran.
- **It showed** as threads that never returned from a search.
- **Cause.** `close` stopped the loop with calls pending.
- **Fix.** It refuses new calls, cancels those under way, and waits for them. Their callers get a `PicketError`.
- **Test.** `test_closing_ends_the_calls_of_other_threads`.
- **Cost.** None.
