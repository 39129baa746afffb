# retracted-heading-stays-title-after-its-twin-goes

**Found by** an independent check of retractions, which a model ran.

**How it showed.** A retracted heading stayed the title after the table of contents that repeated it had gone.

**Cause.** A title that a served chunk had was cleared, and not remembered.

**Fix.** A title that overlaps a retracted heading, or has a retracted sentence, is remembered. Its marks count in any version whose served chunks lack them.

**Test.** `TestARetractedTitleStaysOnlyWhileAServedChunkHasIt`, and for the other side `TestAnInnocentTitleOutlastsItsHeading`.

**Cost.** A title that shares about four words with a retracted heading is withheld once no served chunk has it. One that 0.1.2 cleared is [not remembered](upgrade-forgets-retracted-heading-as-title.md).
