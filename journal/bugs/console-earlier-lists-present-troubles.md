# Troubles that went on were listed as past

- **Found by** a check of the console in a browser, which a model ran.
- **It showed** under "Earlier" during an outage.
- **Cause.** A trouble counted as over once a poll lacked its wording, even a poll that had failed.
- **Fix.** Only a poll without any problem ends them.
- **Test.** `TestTheConsoleSaysOnlyWhatIsTrue`, "a cluster that can't be seen".
- **Cost.** A short trouble during a long one is listed only when both are over.
