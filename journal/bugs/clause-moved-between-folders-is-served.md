# A clause that moved between imported folders was served

Found by a model, with the script of this name, while testing the links between files.

A retracted clause and a walled paragraph moved from `legal/` to `share/`. If `share/` was imported first, both were served. The importer
took a file outside the import to have its stored text, so the move looked like a copy.

It now reads such a file from the disk if an arrival gains a sentence of it. One that can't be read counts as having lost the sentence.
Where the taker is outside the import, the importer retracts the chunks there at once. If that file has changed, is on another host, or
the store refuses, the import only warns, and the marks apply at the file's next import. A giver on another host still counts as copied
from until its own import.

Test: `TestAClauseBringsItsRestrictionsWhateverItsNumberFolderAndNight`. Cost: those files are read, and a chunk that is retracted so
takes its other sentences with it until they are reinstated.
