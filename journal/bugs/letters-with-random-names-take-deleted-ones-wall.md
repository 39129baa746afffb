# Letters with random names took a deleted one's wall

- **Found by** an independent check of the importer, which a model ran.
- **It showed** on nights that deleted 12 walled letters and added 12: 35 of 60 new ones were closed.
- **Cause.** A hex name with few letters was read as a number, so nothing set its file apart from the new ones.
- **Fix.** Among many files with such names in one folder, one that goes is not the source of three or more (`areManyNew`).
- **Test.** `TestLettersWithRandomNamesAreServedAsOldOnesGo`.
- **Cost.** On such a night, a letter that gets a new random name and all new figures is not followed.
