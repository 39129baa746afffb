# A walls-only parent handed a document to a confined key

**Found by.** An independent check of clients and keys, run by a model.

**How it showed.** After `folder:legal parent_walls folder:marine`, marine's key could share and overwrite all of legal.

**Cause.** The check followed every parent.

**Fix.** A walls-only parent counts only for an id with the key's prefix, or a row of its source.

**Test.** `TestAKeyOfAFolder`.
