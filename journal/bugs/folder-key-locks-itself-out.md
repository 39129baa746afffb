# A folder's key locked itself out

**Found by.** An independent check of clients and keys, run by a model.

**How it showed.** A bad row beside a move, or the rename of a large subfolder, left every later sync denied.

**Cause.** A move in steps takes a document out of its folder first, and it then lay outside.

**Fix.** The parent's pin records whose load took it away (`unfiled_by`), until it is filed again or a person takes it out too. Counting every unfiled id with the key's prefix as inside was rejected: that hands over what others have stored there.

**Test.** `TestAKeyOfAFolder`.
