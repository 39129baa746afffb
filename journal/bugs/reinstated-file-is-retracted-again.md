# reinstated-file-is-retracted-again

- **Found by** a check of retractions, which a model ran.
- **It showed** in 13 of 40 runs of `TestReleaseNamesTheOtherPartsOfAFileThatItRetracts` on two cores: the next unchanged import held back a reinstated file.
- **Wrong guess.** That inherited marks arrived late and covered the reinstated text. A trace of the store's commands showed the import itself recording the same transfer again.
- **Cause.** The giver was retracted and not yet marked. Marks come with the sketch of the retracted text, and each document of the load paid that debt, as did the
  background. A second copy of the note replaced the sketch that the load had just noted. So every import found that the giver had lost its text anew, and passed its marks on.
- **Fix.** From protocol 5, marks that pay nothing leave the sketch alone. The test then passed 40 of 40 runs on two cores.
- **Test.** `TestMarksThatComeLateLeaveTheSketchOfTheFileAsItIsNow`.
