# MCP named no scope

- **Found by** an independent check of the release before, which a model ran.
- **It showed** as a challenge and metadata without a scope, so that a client would ask for none and its token be refused.
- **Cause.** Nothing set one.
- **Fix.** Both name `openid`, or each `picket sign-in --scope`.
- **Test.** `TestMCPTakesOnlyTokensForPicketAndNamesItsSnapshots`.
- **Cost.** `SignIn` has the field `scopes`.
