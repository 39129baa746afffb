# textless-line-makes-create-only-put-fail

**Found by** a model that tested the gate for feeds.

**How it showed.** After a line without text, a put with `expected_version` 0 was refused. The gate had brought this.

**Cause.** The line's placeholder has a number.

**Fix.** For a put's conditions, a record with nothing but feeds' words is no document.

**Test.** `TestALineWithoutTextMakesNoDocumentForAPut`.
