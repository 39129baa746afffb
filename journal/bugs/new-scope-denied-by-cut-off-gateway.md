# A cut-off gateway denied a new scope

- **Found by** an independent check of the clients, which a model ran.
- **It showed** as `permission_denied`, which no client repeats, for a key that had the scope.
- **Cause.** When its records couldn't be refreshed, the gateway refused by the old ones.
- **Fix.** It returns the refresh's failure. The first try named store nodes in that to an unconfirmed caller, which `TestKeys` caught.
- **Test.** `TestAGatewayThatCannotRefreshDeniesNoScope`.
- **Cost.** Without the permission store, a key that really lacks a scope gets `unavailable` too.
