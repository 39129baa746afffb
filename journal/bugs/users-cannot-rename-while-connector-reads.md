# Users could not rename what the connector was reading

A model found it.

**How it showed.** With a running connector, 14 of 150 renames of a folder of 3,000 files got a sharing violation. So did those of a file while it was fetched.

**Cause.** The SMB library opens without `FILE_SHARE_DELETE`, in its newest version too, and has no option for that.

**Fix.** `smb/open.go` makes the library's inner call by `go:linkname`, with a copy of its request's layout. A test fails when the library's version changes. A fork would have meant keeping a whole client, and the packets can't be edited on their way, since they are signed. Windows still refuses to rename a folder while any program has a file in it open.

**Test.** `WhatIsBeingReadCanBeRenamedAndDeleted`, in `e2e/connect/samba_test.go`.
