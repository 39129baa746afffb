# Any issuer passed for Entra

- **Found by** an independent check of the clients, which a model ran.
- **It showed** as a sign-in under an unverified address, by a token with a claim `tid`.
- **Cause.** Entra was known by that claim alone.
- **Fix.** The issuer must be that tenant's own, on one of Microsoft's hosts.
- **Test.** `TestAnEmailCountsOnlyIfUsersCannotEditIt`. Its Entra rows came from a stand-in on loopback, which is the bug; they now judge claims with Entra's issuer.
- **Cost.** Entra's customer tenants need `xms_edov` or `email_verified`.
