# The caps of the fingerprints

These are the constants in `internal/text/fingerprint` past which a restriction could be missed.

| cap | verdict | test, or reason |
| --- | --- | --- |
| 24 stored passages | Closed. An import reads all sentences. No fix for a file that an earlier release withdrew | `TestEveryPartOfALongFileKeepsItsRestrictions`. That file's text is erased |
| 1,024 passages of a file with retractions | Closed: all are stored. No fix for earlier records | The cap is gone. Their text is erased |
| 32 bins of a sketch | Closed. One sentence links two files, however unlike they are | `TestAClauseBringsItsRestrictionsWhateverItsNumberFolderAndNight` |
| 12 letters of a sentence | Closed for two words or more. No fix for one word in text | `TestAShortSentenceIsFoundOnlyAsAWhole`. "No." would hold back every form |
| 24 letters of a cut-off beginning | No fix | Four words begin many innocent lines, and a hash of fewer would give them away |
| 3 footnote marks | Closed. Open only for an earlier release's mark of a sentence with small numbers of its own | `TestASentenceIsFoundWithAnyNumberOfFootnotes`, `TestASentenceWithSmallNumbersIsFoundWithAnyNumberOfFootnotes` |
| 3 digits of a mark | No fix | A longer number is a year or an amount, and adding one is a correction |
| 3 sentences, numbers to 99, in an earlier mark | Closed up to four digits, by the doubt about such marks; open past that | `TestASpellingThatAnEarlierReleaseDidNotMarkIsDoubted` |
| 32 bytes before a note's letter | It decides nothing for words of ordinary length | The pattern needs only the word before the letter |
| 16 paragraphs within a sentence | Closed if the sentence goes on with a small letter; open otherwise | `TestASentenceIsFoundAroundAnyNumberOfNotes`. Trying all paragraphs is quadratic in tables |
| 4 ends before an interruption | Open, and not tried | It takes a sentence that is split into five paragraphs and then interrupted |
| 5 letters of a numeral | Closed for numerals below 400 | `TestAClauseIsFoundUnderALongNumeral`, `TestASentenceIsFoundWhenANumeralWithinItChanges` |
| 8 guesses for U+FFFD | Closed for Latin letters: today's marks also lack the accented ones. Earlier marks are doubted | Past the guesses, an earlier mark has no exact match |
| 3 words of a phrase | Closed. Every value is checked during a debt | `TestMetadataIsWithheldUntilItCanBeChecked` |
| 20 letters that a title shares | No fix | A title that lies wholly in the chunk goes at any length. Most innocent titles share a word or two with their text |

A cut-off sentence is known only by its first 24 letters, so innocent last lines were held back. The beginning must now start a word, and come after the
last full stop, and a row that is closed is not cut off. Test: `TestOnlyAnUnfinishedLastSentenceIsTakenForOneCutOff`. An unfinished last line that
begins as a retracted sentence does is still held back.
