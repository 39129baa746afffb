# A padded highlight split a word and a sum

- **Found by** an independent check of the readers' fixes, which a model ran.
- **It showed** as "insur ance" and "1, 250. 50".
- **Cause.** All padding parted text.
- **Fix.** That of `mark` doesn't beside plain text, nor that of another painted element within a word or a sum. A thin margin after a group of digits marks thousands too.
- **Test.** `TestHTMLKeepsAHighlightedWordOrSumWhole`.
- **Cost.** A painted tag in small letters, with no space before a word in small letters, joins that word.
