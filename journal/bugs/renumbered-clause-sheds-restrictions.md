# A clause shed its restrictions with its number

Found by a model, with the script of this name, while testing the links between files.

A clause that moved and went from `4.2` to `7.1` was served: its number was part of its hash. A numbered sentence now has two hashes and
two marks, with and without the number. Replacing the old hash would have stopped the records of 0.1.2 from matching. Those still have only
the old one, so a clause that 0.1.2 retracted, or whose file it withdrew, links files only under the number that it had.

Tests: `TestAClauseBringsItsRestrictionsWhateverItsNumberFolderAndNight`, `TestANumberedSentenceKeepsTheHashThatEarlierReleasesStored`.
Cost: a pattern is tried on each sentence, and numbered sentences weigh double in the shares that decide what a file is made from.
