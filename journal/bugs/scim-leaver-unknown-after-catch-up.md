# scim-leaver-unknown-after-catch-up

**Found by** the check of clients, which a model ran.

**How it showed.** The directory got 404 for a user provisioned after the backup, who read on after leaving.

**Cause.** SCIM's records came only with an exact copy.

**Fix.** They are merged in every catch-up. Its memberships, which stay walls-only, are listed. See [catching up late](../catching-up-late.md).

**Test.** `TestALateCatchUpKeepsOrNamesEveryWrite`.

**Cost.** None.
