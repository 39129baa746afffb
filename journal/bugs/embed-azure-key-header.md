# The key couldn't go in `api-key`

- **Found by** an independent check of the release before, which a model ran.
- **It showed** with a mock that follows Azure's reference. The real service wasn't tried.
- **Cause.** It was sent only as a bearer token.
- **Fix.** With `api-version` in the URL, a key that is no JWT goes in both.
- **Test.** `TestAzuresKeyGoesInItsOwnHeader`.
- **Cost.** None.
