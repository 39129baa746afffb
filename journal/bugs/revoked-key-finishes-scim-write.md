# revoked-key-finishes-scim-write

- **Found by** an independent check of keys, run by a model.
- **How it showed.** A SCIM request whose body came 10 seconds after its key was revoked made a group.
- **Cause.** The key was confirmed when the headers arrived.
- **Fix.** It is confirmed once the body has arrived, as in any other call.
- **Test.** `TestAKeyThatIsRevokedBeforeItsSCIMBodyArrivesWritesNothing`.
