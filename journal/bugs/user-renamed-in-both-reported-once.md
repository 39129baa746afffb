# user-renamed-in-both-reported-once

- **Found by** a check of the earlier fixes to catch-up, which a model ran.
- **It showed** as a second run that exited with 0, with nothing mended.
- **Cause.** The complaint was kept only in memory.
- **Fix.** It is listed in the version store until SCIM writes that record again. The user may still be closed under every name, which the message says.
- **Test.** `TestALateCatchUpKeepsHeldTextAndMembershipsAndNamesTheRest`.
- **Cost.** None.
