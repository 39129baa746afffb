# A release kept an admin key whose end was lost

- **Found by** `TestAReplacedAdminKeyStaysReplacedWhenStoresGoBack`, which failed in about one run of four.
- **It showed** as an ended key that worked after both stores had lost its rotation and been released.
- **Cause.** A rotation writes two records, and the first has both keys. If that was the newest that any gateway remembered, the release took it as it was, since it knew the directory's key.
- **Fix.** After both stores have lost writes, the release ends all but the newest key. If that isn't the directory's, it asks for a rotation first.
- **Cost.** Such a release also ends a key that `--keep-old` was still keeping.
- **Test.** `TestAReleaseEndsAnOldAdminKeyWhoseEndMayBeLost`.
