# The Go client stayed with a dead path

- **Found by** a follow-up of leads, which a model ran.
- **It showed** as a `picket suspend` that failed on a proxy's 504, or waited on a dropped connection, beside a healthy gateway.
- **Cause.** 504 wasn't among the statuses that fail over. A gateway counted as alive if it answered health checks, which go on other connections, and nothing bounded an attempt.
- **Fix.** 504 is `unavailable`. Once the last attempt is overdue, another goes out on a new connection, and the first to answer wins. [The options](../dead-connections.md).
- **Test.** `TestAWriteGetsPastADeadPathToALiveGateway`.
- **Cost.** As for [the Python client](python-write-waits-on-dead-connection.md).
