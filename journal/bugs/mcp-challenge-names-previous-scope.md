# MCP's challenge named the previous scope

- **Found by** a review of a changed test, which a model ran.
- **It showed** just after `picket sign-in`: a token was refused by the new settings, with a challenge from the old ones.
- **Cause.** The challenge was made before the guard had brought the settings up to date. The test had shown that now and then. I took it for
  a race in the test, and put a search first, which hid it.
- **Fix.** The challenge is made as the guard refuses. A run on a busy machine then showed that an ID token was refused without a look at fresh settings; it now gets one.
  A request with no credential causes no fence, so its challenge is as recent as the gateway's mirror.
- **Test.** `TestMCPTakesOnlyTokensForPicketAndNamesItsSnapshots`, in its first order.
- **Cost.** None.
