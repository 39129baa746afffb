# scim-former-name-survives-deletion

- **Found by** an independent check, which a model ran.
- **How it showed.** Only as a lead: a renamed user's old name, once resumed, stayed open after their deletion.
- **Cause.** The record had only the present name.
- **Fix.** It keeps the former ones, and suspends those that nobody else has taken.
- **Test.** `TestALeaversFormerNamesAreSuspendedUnlessAnothers`.
- **Cost.** Renames under 0.1.2 left no such list.
