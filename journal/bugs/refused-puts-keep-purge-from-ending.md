# refused-puts-keep-purge-from-ending

**Found by** an independent check, which a model ran.

**How it showed.** A writer kept sending a purged document. Each put was refused, but the purge got no receipt.

**Cause.** The text was staged before the store judged the put.

**Fix.** If the mirror says that a document is retracted, the put is planned from its record, and stages nothing if it will be refused or is outdated.

**Test.** `TestAPutThatWillBeRefusedIsPlannedWithoutContent`.

**Cost.** One read of the store for such a put.
