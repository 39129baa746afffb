# A folder key's early grant locked it out of a new file

**Found by** an independent check of clients and connectors, run by a model.

**How it showed.** The key synced a viewer for a renamed file's new id, and then imported the folder. The new id counted as outside, so the old one stayed served.

**Cause.** Any viewer made an unfiled id count as in use, even one that the key had just written.

**Fix.** A viewer that only the key's own source has doesn't count.

**Test.** `TestAKeyOfAFolder`.
