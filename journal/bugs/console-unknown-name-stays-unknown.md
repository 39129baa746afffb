# A name was called unknown after it had been named

- **Found by** a check of the console in a browser, which a model ran.
- **It showed** in an explanation that stayed open while its user got a first grant.
- **Cause.** The check of names was made once.
- **Fix.** It is repeated until both are known.
- **Test.** `TestTheConsoleSaysOnlyWhatIsTrue`, "a name that becomes known".
- **Cost.** None.
