# scim-latin1-name-misses-leaver

- **Found by** the follow-up of leads, which a model ran.
- **How it showed.** A name sent as Latin-1 was stored garbled, so its owner was never suspended.
- **Cause.** The decoder replaces bytes that aren't UTF-8.
- **Fix.** Such a body is refused.
- **Test.** `TestARequestThatWouldBeMisreadIsRefused`.
- **Cost.** None.
