Outdated by [who dates the log](../dating-the-log.md).

# The stores' one host misdates a backup

**Open.** Found by an independent check of the fixes, run by a model.

**How it shows.** If both stores have one replica, on one host whose clock is ahead, backups and archives get that date, and `release` names a gap that begins too late.

**Cause.** [The agreed time](fast-clock-hides-the-archives-gap.md) counts replicas, so that host outvotes the caller. That fix caused this, and stays, since a gateway's clock did the same to every cluster.

**Not tried.** With two hosts, nothing says which is right. The earlier time is the safe one for a gap, but would let one slow gateway hold up every hand-over. Such a cluster refuses all searches meanwhile.

**Script.** `faults/catch-up/stores-host-misdates-backup.py`.
