# A purge leaves the text of searches in the slow log

Open.

- **Found by** the check that found [the receipt's silence about it](purge-receipt-omits-cache-and-log.md).
- **It shows** if an operator has set `--slow-search-text`, and a slow search quotes a document that is later purged.
- **Why it stays.** The log is the gateway's standard error, which a supervisor or a collector has taken by then, so no node can rewrite it. Nor could a purge
  find the entries: they have what a user typed, and name no document. Only taking the setting away would rule it out. It is off by default, and the receipt names the logs once it has been on.
