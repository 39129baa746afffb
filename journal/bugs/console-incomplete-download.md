# An incomplete audit download looked complete

- **Found by** a check of the console in a browser, which a model ran.
- **It showed** with a gateway paused: the page warned, and the file equalled a complete one.
- **Cause.** Only the rows went into the file.
- **Fix.** The warnings are its first rows, and its name ends in `-incomplete.csv`.
- **Test.** `TestTheConsoleSaysOnlyWhatIsTrue`, "a download that is incomplete".
- **Cost.** Such a file has rows that are no records.
