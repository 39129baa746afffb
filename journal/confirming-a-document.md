# A load that changes nothing

A gateway used to answer such a load by itself. That left no receipt, checked no condition and overtook no late write.
Now every acknowledged write is a log entry, and its answer is in its receipt. What remained to choose was the trace that a confirmation leaves.
The options were compared on paper.

| option | for | against |
| --- | --- | --- |
| Raise `Version.written` | No new state | Loads compare it with `retracted_at` to keep chunks retracted |
| A new revision in each record | No horizon | An unchanged night rewrites every record, and sends it to every mirror, shard and the history |
| **Close the record's key** | Eight bytes a document, outside the records | The store forgets closings, and then refuses old bases |

An editor's `based_on` may be hours old. So one control record has the last revision that confirmed anything, and a basis that
covers it is never checked against closings. A document's own `based_on` needed a basis for each opened key.

I first checked every unchanged document's `expected_version`. That broke a second run of `picket import` on the same file,
which is how an interrupted one is finished. The API is strict by default, and the importer says `rerunnable`.

## Expiries that two sources name

A date from a second source, earlier or not, leaves the expiry to people. Keeping each source's date would let the first postpone up to
the second's. It needs a list in every record, and a way to drop a source that has gone, so I didn't build it.
A stored flag wasn't needed either: an empty `expiry_source` already says it, and `expiry_shared` only lets a note clear that.

## A bare write behind a proxy

A gateway can't see that a caller has gone if a proxy keeps the connection.

| option | why not, or why |
| --- | --- |
| Never give a bare write a newer basis than at its arrival | Of any concurrent bare puts to one document, all but one are refused |
| A limit on the whole time since its arrival | The same for the end of a queue of writers that take turns |
| **A limit of 250 ms on each attempt** | Whatever waits for a shard, a store or an embedding is past it. A slow turn counts for those queued behind it |

A write that is past the limit may still use what the gateway knew 50 ms after reading it. Without that, a large put would be refused for its
own caller's previous one. A caller that gives up within 250 ms, or during a queue of quick turns, still looks like one that waits.

So before a bare write gets a newer basis, the gateway reads the records that it would postpone or reinstate. If one was expired or
retracted after the fence that began at its arrival, it is refused. Puts that only compete with puts still take turns. A shorter limit would only
have narrowed the window, and refused honest writers on a busy machine.

## A slow put that confirmations keep overtaking

| option | why not, or why |
| --- | --- |
| Let a higher `source_version` pass | An abandoned mistake has a higher one too, and many feeds have none |
| Keep the staged content for the repeat | It would have to be reconciled with epochs and purges |
| **Keep the vectors for the repeat** | Embedding is the only step that takes seconds, and the only one that is paid for |

## A date on an old id

The store forwards the date that the load named, not the old record's: a person may have postponed the new id since.
`SetExpiry` follows a feed's move even if the old id has got other text. A load doesn't, or a feed that uses an id again would expire
an unrelated document every night. So a new version with the same text takes the link along. I first did that only for loads with a date,
and the twin test lost a link to a `never_expires`.

## Files that are absent

If each batch closed its root, the parallel batches of one import would refuse each other. So the import closes it once, before it lists.
I first closed every root that it lists, but it also lists other roots to look for moved files.
