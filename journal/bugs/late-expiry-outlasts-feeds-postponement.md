# A late expiry outlasts the feed's postponement

**Open.** Found by an independent check of the fixes, run by a model.

**How it shows.** The expiry of a feed's night that is loaded late replaces the one that its later merge or split gave, and the feed can't postpone it again. `picket expire` can.

**Cause.** Not traced. An outdated line's expiry still applies. It seems to reach the old ids, and then no longer counts as the source's own.

**Not tried.** An outdated line's expiry counts on purpose, since the later line may have none. The importer also calls such a line not newer by `source_version`, in a feed that has none.

**Script.** `faults/sources/late-expiry-outlasts-feeds-postponement.py`.
