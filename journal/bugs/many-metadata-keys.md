# One search over many keys of metadata took 10 s

- **Found by** a follow-up of leads, which a model ran.
- **It showed** as 10 s and 775 MiB at the gateway, for 500 results with 16,000 keys each.
- **Cause.** A response was bounded only by its bytes, which allowed 16 million keys, since each result repeats its document's.
- **Fix.** A response has at most 2 million keys, counting those of lists and of context. The search is refused after the round of fetching that passes that, which took 0.2 s.
- **Test.** `TestAResponseOfTooManyKeysIsRefused`.
- **Cost.** Such a search was answered by release 0.1.2, and now needs a lower `limit`. With up to 2,000 keys a result, no limit is affected. One just within the bound took 6 s and 300 MiB on a busy machine.
