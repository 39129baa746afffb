# A key with lift passed for the connector

A model found it.

**How it showed.** A feed's key named its source `connect`, put a user among a share's readers, and made the lease endless.

**Cause.** The store knew a connector by its source and the scope `lift`.

**Fix.** From protocol 9 it also takes the scope `connect`, as does any write of a connected source's note, retiring included. A key from before that has all three scopes of a connector keeps the right until its scopes are set: otherwise finalizing would stop every connector, and with it all closings, for up to `--max-lag`.

**Test.** `TestOnlyAKeyWithTheScopeSpeaksForAConnector`, in `directory/names_test.go`. `TestOnlyAnEarlierConnectorsKeyHasTheScopeConnectUnasked`.
