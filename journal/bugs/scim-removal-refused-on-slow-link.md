# scim-removal-refused-on-slow-link

- **Found by** an independent check, which a model ran.
- **How it showed.** With 50 ms between the gateway and the store, SCIM could not remove one member.
- **Cause.** That of [the large removal](scim-large-removal-never-ends.md).
- **Fix.** The same.
- **Test.** `TestARemovalIsNotLateForItsOwnEarlierSteps`.
- **Cost.** None.
