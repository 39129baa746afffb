# A dead connection kept the embedding endpoint away

**Found by** a model, with a script on release 0.4.0.

**How it showed.** One HTTP/2 connection died in silence. For nine minutes every search of that gateway was `partial`, and its puts hung.

**Cause.** A call that times out only resets its stream, and the transport sent no pings.

**Fix.** Package `outgoing` makes the transports for the endpoint and for the sign-in provider, with a ping after five seconds of silence. The S3 client speaks HTTP/1.1, where a timeout closes the connection, and the Go client had pings.

**Test.** `TestAConnectionThatDiesInSilenceIsReplaced`, in `base/outgoing`.
