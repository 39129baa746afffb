# A large put took gigabytes

- **Found by** an independent check of the fixes to feeds' dates, which a model ran.
- **It showed** when one put of 57 MiB of small figures took the gateway to about 3 GB.
- **Cause.** To cut notes off a text, the gateway kept 24 bytes for each word, twice, and passed over them for each possible start.
- **Fix.** One pass finds the cuts, and another sketches the pieces between them. Each wording is put together from those. Only the distinct names and numbers are kept.
- **Test.** `TestMemoryDoesNotGrowWithTheWords`. `TestCoresAreTheWordingsOfTheTextWithoutItsNotes` passes both before and after.
- **Cost.** The text is split into words once more.
