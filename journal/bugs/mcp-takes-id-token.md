# `/mcp` took an ID token

- **Found by** an independent check of the clients, which a model ran.
- **It showed** with an ID token that also had a `scope`, and the resource as an audience.
- **Cause.** The checks of access tokens didn't look for the marks of other kinds.
- **Fix.** `at_hash`, `c_hash`, a `typ` claim other than `Bearer`, and a future `iat` are refused. A `nonce` isn't, since Keycloak's access tokens can have one.
- **Test.** `TestAccessTokensMustBeForThisServiceAndAPerson`.
- **Cost.** None.
