# scim-leavers-key-reads-as-newcomer

- **Found by** the check of clients, which a model ran.
- **How it showed.** A deleted user's key searched as the next person of that name.
- **Cause.** A key is bound to a name alone.
- **Fix.** A name's keys are revoked in the step that deletes its user, or gives it to another.
- **Test.** `TestALeaversKeysEndBeforeTheNameIsAnothers`.
- **Cost.** Those steps read all keys.
