Outdated by [its fix](../bugs/odd-replica-outlived-by-a-mirror.md).

# A gateway keeps the rows of a replica that was replaced uncompared (open)

- **Found by** reading [the fix for a repaired replica](repaired-replica-lives-on-in-gateway.md). The script now shows it.
- **Cause.** Mirrors load again only when a comparison finds a difference, and the disk that had it is gone.
- **Not mended.** Having them load again at `upgrade finalize`, or whenever a replica is refilled before the first comparison, would close it. But all gateways refuse reads while they load, so every upgrade, or one lost disk during it, would be an outage. It needs gateways that take turns, or a digest of the mirror that a store can check.
