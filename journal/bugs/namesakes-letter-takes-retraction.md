# A namesake's letter took a retraction

- **Found by** an independent check of the importer, which a model ran.
- **It showed** when Olga Smith's letter came after John Smith's was retracted.
- **Cause.** One word of the path counted as proof, though another was replaced.
- **Fix.** A kept word is no proof if the path names another party (`isForAnother`). See [alike files](../alike-files.md).
- **Test.** `TestANamesakesLetterIsServed`.
- **Cost.** A copy with other figures and another first name in its path passes for a namesake's.
