# scim-unknown-path-deactivates-nobody

- **Found by** the follow-up of leads, which a model ran.
- **How it showed.** A PATCH of `/active` got 200, and deactivated nobody.
- **Cause.** It was passed over as an attribute that isn't kept.
- **Fix.** An unknown path that ends in `active`, `members` or `userName` is refused, unless it is an extension's.
- **Test.** `TestARequestThatWouldBeMisreadIsRefused`.
- **Cost.** None.
