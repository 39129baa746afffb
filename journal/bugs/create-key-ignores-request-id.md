# create-key-ignores-request-id

- **Found by** a lead from an independent check; a model wrote and ran the script.
- **How it showed.** A repeated `CreateKey` got another token, and its id with another name made a second key.
- **Cause.** The id went only into the secret, and not to the store.
- **Fix.** The write has a receipt under a hash of the id, which so stays out of the stores.
- **Test.** `TestLateWrites/request_ids`.
- **Cost.** An id that a call of another kind has used is not noticed.
