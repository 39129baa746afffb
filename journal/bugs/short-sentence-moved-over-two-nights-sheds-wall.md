# A short sentence that moved over two nights shed its wall

- **Found by** an independent check of moves between files, which a model ran.
- **It showed** when "Mr Quill has terminal liver cancer." was cut from a walled file, and pasted into an open one a night later.
- **Cause.** Anything under 40 letters was taken for a heading.
- **Fix.** A short sentence links, in either order of cut and paste, if no unrelated file has or had it and its line is no heading.
- **Test.** `TestAShortSentenceBringsItsWallAcrossImportsAndAHeadingNone`.
- **Cost.** A short sentence that just two files share by chance passes on holds, and walls once it leaves.
- **Open.** A line of up to four words links nothing across imports if its whole file was deleted: "Quill has cancer." then looks like "Terms and conditions apply.", which `TestAHeadingLinksNoFilesAcrossImports` requires to link nothing. Nor does such a line without a stop, which looks like a heading.
