# Patches, confined keys and watch

*Outdated for keys: they are now [confined by prefix alone](keys-by-prefix.md).*

## A patch is a new version

| option | verdict |
| --- | --- |
| Keep changed values in the version's record, over the content | Rejected. The stores' history would hold metadata that a purge can't erase, and every shard and mirror would need a second copy of filters |
| **Store the content again with its vectors, and mark the record** | Chosen. Seals, erasure, holds and backups see an ordinary put |

`Version.text_since` is the first version with the same chunks. The store sets it, and ends the run where numbers jump after a restore. Only `Check`, and its audit, read it.
The record keeps the digest of what was loaded, so an unchanged line doesn't undo a patch. The price is that such a line can't bring back a patched
document whose content every index node has lost: that takes a new version.

A patch takes no `source_version`. One that overtook an edit of the text would make that edit look outdated, and lose it.

## A deleting line is a retraction

A withdrawal would let a stale file bring the document back. But a retraction follows a document to its new id, and feeds send a rename as a new line and a
deletion. So an id that has moved is withdrawn instead. At first any line could bring that back, a stale one included, so a load now holds it back
unless something shows it to be later. Deleting an unknown id at first only warned, which let a misspelt id stay served: it now fails the import.

## Confinement is checked at the gateway

`confine` lists what each kind of request could change, and refuses a kind that it doesn't know. The version store can't judge folders, so the check reads both stores after
the call has arrived. A move that runs at the same time may come before or after it.

A load restricts a new object before it files it. So a folder's key may write rules for an id that has no parent, version, viewer or child. At first that went for any such id, which was a leak:
the marine key could grant `doc:merger` before the legal feed put it. Requiring the key to file the id doesn't help, since the other feed's move is then held back, and its text is served in the
marine folder. So new ids must begin with the folder's name, or with a prefix that the key was given.
Listings aren't filtered: an import must see other folders' traces and rules to carry their restrictions.

## Watch is a long poll

Every check of a call is a unary interceptor, and a stream would outlive its key's revocation. A poll waits two seconds at most, is fenced like any call, and fails over as
one. It reads the history that the audit keeps, so the gateway remembers nothing, and its token is an ordinary one.

Nothing is written when an expiry or an `until` comes, and a cache that began after it was set could never learn of it. So a poll also asks the mirror what lies between its token's time
and now. An index by time would cost every write and the saved mirror. Instead each shard of the two tables remembers the gap around the last poll, and is scanned again only when it
has changed or the gap is over. That was not timed at full size.
