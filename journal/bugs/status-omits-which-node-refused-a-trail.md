# `status` didn't say which node had refused a trail's copy

**Found** by `TestStatusWaitsForARemovedGatewaysTrail`, which began to fail now and then once a copy was offered to several nodes in turn.

**Cause.** The report took only the innermost message of a remote error, and so lost the node's name. It was whole only if the last node tried was the gateway itself.

**Fix.** It has the whole error.

**Test.** That test, unchanged. At least four of twelve runs failed without the fix.
