# Telling a dead connection from a slow call

A client can't see the difference: the gateway is healthy, and the attempt has no answer.

- **A time limit for each attempt** was rejected. It cancels a search that waits for the index, or a long put, and each new attempt starts again.
- **`TCP_USER_TIMEOUT`** misses a proxy that acknowledges bytes and forwards none, and only Linux has it.
- **`102 Processing` from the gateway** would tell them apart, but proxies treat interim answers in different ways. It wasn't tried.
- **A further copy, without cancelling the first,** is what both clients do. Writes already have a `request_id`. The wait grows with the request's
  size, so that a large put isn't embedded twice, and doubles each time. That wasn't enough: [a small put can wait minutes for its vectors](bugs/slow-put-is-embedded-many-times.md).
