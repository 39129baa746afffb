# Only a connector opens its own rows

A person or a feed could add a member to a directory's group, who then read its files until the connector's next listing. In a share's `any:` groups, or its lease, no pass took that back.
A review found it, and `TestOnlyAConnectorPutsAnybodyInItsGroups` showed the file served.

| option | what is wrong with it |
| --- | --- |
| Have the share list its groups too | Any delay is a leak |
| Refuse by the name, all of `group:sid:` | Clusters may already name their own groups by SIDs |
| Store the row walls-only | The writer is told that it has worked |
| Refuse where a connector has read the domain, or uses the group | Built first. Whoever was in the group before that moment stayed, and finding them takes an index by group |
| Count only rows of the source `connect` when reading | The gateways, the index and the verifier would each need the rule |
| **Give connectors names of their own, and refuse by the name** | People's `group:sid:` groups and the directory's never meet |

A wrong guess: that the first rule left open only what its page listed. A second reading found more ways, each with a test that failed.

| way | now |
| --- | --- |
| A key with `lift` gave a file another parent, or none, and so shed its folders' gates. The test of it had set `keep_walls` | The file gets every gate of its old chain |
| A feed of the share's name moved a file to another folder within the share, which a person then took out. A third reading found this | Only a placement by the file's path brings no gates |
| A key without `lift`, or a feed, named itself `connect` | A connector has that scope, and loads no files |
| Ending a lease early made the end a person's, which a revocation then took along. A lift brought the membership back with no end | The end stays |
| A suspected move gave a file a gate that anybody with `lift` could release, and that the share took for its own | A gate is never provisional |
| The directory didn't know the source `connect@LOAD` of an imported row, so a leaver kept that group's denies. This only closed | It does |

The rule is `overrulesConnector`, in `permissions/connected.go`, from protocol 8. It is asked wherever a slot is stored, and not only of a request's own changes.
It needs no read, but for one of the note when a gate is removed. The share still takes gates down with the source `hand`, since a moved file's copies are a person's; the request's source says who speaks.

- **Exports.** Refusing one would keep all of a cluster's other permissions from moving. Dropping the members would open people's walls against those groups. So they arrive walls-only, the lease too, and the load warns.
  A share fills a group only when it puts up a gate, and an export brings the gates, so it repeats its groups' members once at each start.
- **Rows from protocol 7** keep their effect until a connector first writes. That write scanned 3 million memberships in 0.37 s, with the store in memory. It now scans only if some fact has named a connector's group. A connector refuses a cluster that isn't finalized.
- **Retiring.** The note `{}` already took a source out of `status`. It now also frees a share's gates, and so needs `lift`.

Two kinds of group are left out: a file server's own, which people must fill, and the directory's records of names, which grant nothing.

The price: a revocation is undone with `picket lift`, and no longer with `picket grant`. A feed with one such row fails.
A key with `lift` could pass for a connector by calling the API under its source, until [that got a scope of its own](bugs/lift-key-passes-for-the-connector.md).
It gained no access by that: it may retire the source, remove its gates, and grant whatever a directory's group is granted.

**The copy and erasure.** A partly retracted file stays whole in the connector's copy. Only a purge promises erasure, and it retracts the whole document, whose file the next pass empties.
Another file that repeats its sentences is a document of its own, which the receipt doesn't cover.
