# outlook-file-without-unicode-is-garbled

**Found by** a model.

**How it showed.** A Russian message in Outlook's format without Unicode was served as other Cyrillic letters.

**Cause.** Without a code page of its own, the one in which the message had travelled was used.

**Fix.** The message's locale chooses among Windows' code pages, and else the script in which it travelled. A file whose text changes by this is [also read as before](../rewording.md), so nothing that was retracted from it comes back.

**Test.** `TestAnOutlookFileWithoutUnicodeIsInItsLocalesCodePage`.
