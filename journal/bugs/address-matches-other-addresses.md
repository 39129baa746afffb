# An email address matched longer ones

- **Found by** the check of the index, which a model ran.
- **It showed** as a search for `ana@larkmoor.example` that returned `jo.ana@…`, `mary-ana@…` and `ana@larkmoor.example.org`.
- **Cause.** A piece of an identifier could start or end at any dot or hyphen between plain words. A plus sign or an apostrophe ended it too.
- **Fix.** A piece with an @ has the whole address. A number after the last dot is taken for a footnote's mark.
- **Test.** `TestAnAddressMatchesOnlyItself`. `TestAnIdentifierIsFoundBesideOtherMarks` expected the bug, and now expects those cases to be missed.
- **Cost.** The postings' format is 5. An address that runs into the next sentence without a space reads as another.
