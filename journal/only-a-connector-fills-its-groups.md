# Only a connector fills its groups

A person or a feed could add a member to a directory's group, who then read its files until the connector's next listing. In a share's `any:` groups, or its lease, no pass took that back.
A review found it, and `TestOnlyAConnectorPutsAnybodyInItsGroups` showed the file served.

| option | what is wrong with it |
| --- | --- |
| Have the share list its groups too | Any delay is a leak |
| Refuse by the name, all of `group:sid:` | Clusters may already name their own groups by SIDs |
| Store the row walls-only | The writer is told that it has worked |
| **Refuse where a connector has read the domain, or uses the group** | A second rule for Connect in the store |

Only the last was built, in `permissions/connected.go`, from protocol 8. It looks at a membership that begins to grant, so walls-only rows, ends and catch-ups pass, and a restore writes keys without it.
A `group:sid:` group is a connector's if its domain's mark is known, or if it is a member of a `group:connect:` group. That costs two reads and a scan, for such names alone.
Three things are left out: a file server's own groups, which people must fill; the directory's records of names, which it writes as a person and which grant nothing; and an export's rows, which come under the importer's source.

The price: a revocation is undone with `picket lift`, and no longer with `picket grant`. A feed with one such row fails. A domain that was once connected stays the connector's.

A plain grant on a connected file opens nothing, nor does `inherit false` or another parent, since a share says all with restrictions: `TestAPersonsGrantOpensNoConnectedFile`.

Left open, in [the limits](../docs/connect.md#limits): members that were there first, and domain-local groups and SID history across a trust. To judge those takes the file server's own domain and the trust's filter, and the connector reads neither.
