# Nodes stayed green while the cluster couldn't be seen

- **Found by** a check of the console in a browser, which a model ran.
- **It showed** with the page's gateway paused, or an audit key during an outage.
- **Cause.** The last answer was only dimmed.
- **Fix.** Every node becomes unknown.
- **Test.** `TestTheConsoleSaysOnlyWhatIsTrue`, "a cluster that can't be seen".
- **Cost.** None.
