# A long identifier was missed in a file's name

- **Found by** an independent check of the core, which a model ran.
- **It showed** as no result for a drawing's number of nine parts that stood before `.pdf`, or a long address after `mailto:`.
- **Cause.** Only pieces of up to eight words were indexed, to bound their number. A query's identifier is one term of any length.
- **Fix.** Each name between slashes or colons is a piece at any length, with and without its last four words. I first cut only known extensions, and a second check found `.dwg` and `_signed.pdf`.
- **Test.** `TestAnIdentifierOfAnyLengthIsFoundInANameOrALink` and `TestALongIdentifierIsFoundBeforeWhateverAShortOneIs`.
- **Cost.** Up to five terms for each such name. Any other piece of over eight words is still not found.
