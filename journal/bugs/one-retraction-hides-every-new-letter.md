# One retraction hid every new letter on a share

A model found it.

**How it showed.** After one letter was retracted, each new one with the firm's footer was retracted as it came.

**Cause.** The copy kept a retracted file empty, which the import took for lost text.

**Fix.** The file leaves the copy, and the import is told that it still holds what its document did.

**Test.** `AFooterHidesNoLetter`, in `e2e/connect/moves_test.go`.
