# A Python write waited for ever on a dead connection

- **Found by** an independent check of the clients, which a model ran.
- **It showed** as a revocation that still waited after 60 s, behind a firewall that had forgotten its connection.
- **Cause.** A gateway counted as alive if it answered health checks, which go on other connections, and nothing bounded an attempt.
- **Fix.** Once the last attempt is overdue, another goes out on a new connection, and the first to answer wins. [The options](../dead-connections.md).
- **Test.** `test_a_write_gets_past_a_dead_connection`, `test_a_further_attempt_takes_no_idle_connection`.
- **Cost.** A call that takes over 10 s is sent again, at doubling intervals. A write applies once, but its text may be embedded twice.
