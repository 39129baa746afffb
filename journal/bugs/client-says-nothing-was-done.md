# A client said that an applied put was not done

- **Found by** an independent check of the clients, which a model ran.
- **It showed** as `failed_precondition`, "nothing was done", for a version that was being served: its answer was lost, and the repeat met an empty quota.
- **Cause.** Both clients returned a repeat's refusal as the call's, though it was made before the store could know the write for a repeat.
- **Fix.** After an attempt that had a connection, or while one is out, a refusal for the key or by the embedding service is `unavailable`.
- **Test.** `TestARepeatsRefusalDoesNotSayThatNothingWasDone`, and its Python twin.
- **Cost.** A wrong key that first meets a gateway which isn't ready is reported as `unavailable`, with the cause in the message.
