# A revoked row stays out for 30 days after it has gone

## The problem

A person revokes a row that a feed has. The pin ended when a sync lacked that row, so that a rehire needed no operator. But a file that has lost only that row is, byte for byte,
the file of a feed that has dropped it. Four mechanisms tried to tell them apart: a pinned last row, an export in a new order, a filter of each import's rows, and digests of the rows that went
together and came back together. A cut of just the revoked row passed all four.

## The rule

No test of one file can work, so the rule uses time. A cut lasts a night, and a leaver is gone for longer. The store notes when a source first lacked the row, and the pin ends for it at a sync that still lacks the row 30 days later,
or at once if the files were declared complete. Asking for the row sooner starts the time again. All four mechanisms went.

| choice | why |
| --- | --- |
| In the store, and not in the source's note | It then holds for programs that use the API, and a note has no room for every row |
| The start is the later of the gateway's clock and the majority's, and the end is the majority's | One wrong clock can only make the wait longer |
| `--complete` counts only on a sync that lacks the row | On the sync that brings the row back, it would say nothing of the night that was cut |
| A sync in doubt starts no time | A file that is cut in the same way for a month shows that by its end |
| Only a sync ends the pin, and never time alone | At first the row's return after 30 days was enough, so one cut of a monthly feed ended a pin. Counting two files doesn't help, since a cut file is often run twice. The cost is one lift for a rehire in a feed that has paused |

The cost: someone who is rehired within 30 days takes one `picket lift`.

## The upgrade

Until `finalize` the store still agrees at once, so a sync that lacks a pinned row is in doubt. Pins that release 0.3.1 ended have no date. Its notes say on which nights it ended some,
and for 30 days after the last, a revoked row that returns is revoked again. It recorded no night on which a single row went.
