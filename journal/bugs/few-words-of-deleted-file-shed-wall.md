# A few words of a deleted file shed its wall

Mended by [the four rules](../traces.md), under which its script passed unchanged. The rest describes the importer of 0.2.0.

- **Found by** an independent check of moves between files, which a model ran.
- **It showed** when a walled file was deleted, and "Quill has cancer." was pasted into an open one a night later.
- **Cause.** A deleted file's lines of up to four words are taken for stock phrases.
- **Tried.** Linking them too. `TestAHeadingLinksNoFilesAcrossImports` and `TestAShortSentenceBringsItsWallAcrossImportsAndAHeadingNone` then fail.
- **Why likeness could not mend it.** Put "Thanks for waiting." in place of the secret, typed anew by someone else. The imports see the same ids, times and counts of words and of files that have the line. Only the meaning differs, so whatever closes the first file closes the second.
