# nested-not-kills-gateway

**Found by** the stress run, which a model ran.

**How it showed.** One protobuf search with `not` nested 9 million deep overflowed the stack, which ends the process.

**Cause.** The count of a request's parts recursed without a limit, before protobuf's own limit applied.

**Fix.** `validate.Census` bounds depth (32) and parts before anything is decoded, for protobuf, JSON, MCP and SCIM alike. No valid request is more than about ten deep. A request of up to 4 KiB is not counted, since it can't be deep enough to harm.

**Test.** `TestARequestPastALimitIsRefusedUndecoded`, `TestABodyIsBoundedBeforeTheProtocolReadsIt`.

**Cost.** Each request over 4 KiB is passed over once more.
