# The retriever dropped a filter, and hid `partial`

- **Found by** a follow-up of leads, which a model ran.
- **It showed** as void claims from `PicketRetriever(where=...)`, and as a short list with a shard down.
- **Cause.** Its model ignored unknown fields, and a list of documents has no place for `partial`.
- **Fix.** Unknown fields and `context` are refused, a `limit` in `options` counts, and `require_complete` is the default. A mark in each document's metadata was rejected: an empty list has none.
- **Test.** `test_the_retriever_drops_no_option`.
- **Cost.** With a shard down the retriever fails, unless its options say `"require_complete": False`.
