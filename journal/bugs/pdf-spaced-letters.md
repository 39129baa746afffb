# A PDF's spaced letters were served one by one

- **Found by** a follow-up of leads, which a model ran.
- **It showed** as "E X C L U D E D", which a search for the word missed.
- **Cause.** PDFium makes up a space for any gap that is as wide as one.
- **Fix.** Four or more single letters with even gaps are joined if the gaps to the words beside them are twice as wide, or if they have no space characters on a page that has them. Digits and rows such as "A B C D" or "Y N N Y" never are. The older readings are unchanged, so what they retracted stays retracted.
- **Test.** `TestPDFJoinsAWordsSpacedLetters` and `TestJoinedLettersAreTracedToWhatOlderReleasesRead`.
- **Measured** on 92 manuals from Debian's packages, mostly TeX's, with 517,000 words. Only the manual of `soul`, a package for spacing letters, changed, and each join that I read was right. Most of its spaced words stay apart.
- **Cost.** A row of labels that is set like a spaced word, such as F A C E, is joined. [A later change](../spaces-and-schemes-in-doubt.md) deals with words of three letters, and uneven gaps. Still apart are words of two letters, those with typed spaces, those whose gaps are close to a word's, and one alone on its line in a file without space characters.
