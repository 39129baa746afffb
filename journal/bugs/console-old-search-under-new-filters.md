# Old results stood under new filters

- **Found by** a check of the console in a browser, which a model ran.
- **It showed** when the search box was empty, and a filter or the user changed.
- **Cause.** With nothing to search for, the page repeated its last question.
- **Fix.** It takes the results down.
- **Test.** `TestTheConsoleSaysOnlyWhatIsTrue`, "a filter beside an empty search".
- **Cost.** None.
