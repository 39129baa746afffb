# text-file-is-taken-for-permissions

- **Found by** a test of imports on the running system, which a model ran.
- **How it showed.** A `.txt` letter that quoted a row granted it.
- **Cause.** Any text above a table counted as its title.
- **Fix.** `import` refuses a `.txt` that has both.
- **Test.** `TestALetterThatQuotesARowGrantsNothing`.
- **Cost.** A `.txt` table with a title must be named `.csv`.
