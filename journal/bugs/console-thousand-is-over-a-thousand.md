# Exactly 1,000 changes were "over 1,000"

- **Found by** a check of the console in a browser, which a model ran.
- **It showed** for a name with that many changes.
- **Cause.** A full page has a token for the next, even if that is empty.
- **Fix.** The page reads on until it has more than 1,000 rows, or the end.
- **Test.** `TestTheConsoleSaysOnlyWhatIsTrue`, "exactly a thousand changes".
- **Cost.** None.
