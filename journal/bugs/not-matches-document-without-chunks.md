# A `not` matched a document whose chunks were all retracted

**Found by** a model that was mending `retract --where`.

**How it showed.** `status!=open` listed such a document, though its status had been open.

**Cause.** Its metadata goes with its last chunk, and the listing took the value for absent.

**Fix.** No condition matches it, as none matches a document that was retracted whole.

**Test.** `TestRetractByFolderOrFilter`.
