# A move writes what it moves

## The problem

Departures were designed without their cost. Three scripts showed it on 0.4.0:

| script | 0.4.0 | now |
| --- | --- | --- |
| 2,000 moves from a folder of 2,000 viewers, with a new viewer before each | each gateway keeps hundreds of MB for good | 11 MiB before, 19 after, 15 after a restart |
| 100 moves a second from a folder of 30,000 viewers | 60 ms a move, and revocations wait for seconds | a move 7 ms and a revocation 8 ms at the median, from a client; the worst revocation 0.2 s |
| The same with 300 revoked users in 50 groups | the same | 8 and 9 ms; 0.2 s |
| 16 folders moved through one another 250 times | one move takes seconds after 150 | all 250 take under 3 s together |

## Frozen rules as differences

| option | why not |
| --- | --- |
| Cut a list into parts by its content, with no new format | A departure of 30,000 viewers names 470 parts, and so does each document that has a viewer of its own |
| A hash trie | Its names are canonical, but each change writes a leaf and three nodes, about 3 KB |
| A plain chain of differences | Either readers walk thousands, or the whole list is written again every few dozen changes |
| **Layers that merge as a binary counter carries** | Chosen. At most log n layers, and a rule is stored about log n times |

**A wrong guess:** that only viewers needed layers, since revocations only accumulate and could be a union of parts. But a revoked user's groups are frozen with her, and
leavers change groups all the time. Each such change would have rewritten the part that has her. So a rule is taken from a base by the bit that a lift sets, and one mechanism serves both.

To write a difference, the store must know what changed without reading the folder. A folder with 64 viewers or 8 exclusions gets a *head* at its first move, and later changes are listed beside it.

- **The list is kept by the transaction, not by the rules.** Over a dozen rules write viewers, pins and provisional layers, and one that forgot would freeze a revoked viewer: a leak.
- **Raw keys make a head stale,** and list nothing. A restore replays batches in which a watch may be deleted and set again, and acting on those would have lost the watch.
- **A change of memberships tells the heads that froze them,** once each. Past 1,000 heads it raises one counter, and each head reads its users' groups again, so no revocation costs more for what has moved.
- Large records are decoded once for the process, and checked against their bytes at each use.

The first move from a wide folder still reads it whole. That exceeds its budget, and is rehearsed off the applying thread.
The moves that came meanwhile exceeded theirs too, and queued for rehearsals of their own: with 300,000 viewers, 390 of 1,500 were refused, and the median took 7.4 s.
A gateway now has them wait for the first, and try within their budget again. None is refused, the median is 8 ms, and the worst 9.4 s. The worst revocation takes 0.6 s.

## Routes

A user stays out if any route kept her out, so the readers of one exclusion are an AND over routes of ORs over viewers. An object now keeps an exclusion only in departures that no other is as strict as, judged by the rules and not by their names.
That is exact: 300 histories of 150 writes gave the same readers as 0.4.0's rules, at four times each.

It is not enough. With 16 teams the routes that are left still grew, to 304 departures on one folder after 193 moves (277 after 102 on 0.4.0).

| option | result |
| --- | --- |
| Unite the routes' viewers | Opens. Never |
| Store the formula as a graph of departures | Exact, and linear to store. But each reader's work grows with every move for good, and an export must still flatten it. Not built |
| Always intersect the viewers | Keeps out a member of a revoked group whom each route admits through another team |
| **Stay exact up to 32 routes for one holder's revocations or ends, and then intersect** | Chosen. One folder had at most 157 departures in 400 moves with revocations between them, at about 6 ms a move |

So the meaning changes in one corner, towards closing: a user whom the exclusion names, and whom over 32 routes each admit, but by no viewer that all of them have. Her line is listed for `picket lift`, as it was already.

## Freeing

The transaction also notes which keys name which records, and deletes a record with its last name. Keys are used, not counts, since two moves that raised one count would void each other's rehearsals.
An export reads records later than its page, so where one has gone it reads that object's present departures.

## What it costs, and what is left

- A new departure writes one more key for each record that it names. Moving 10,000 documents in one request took 0.71 s where 0.4.0's rules took 0.52 to 0.59, and with a viewer on each, 1.2 to 1.4 s against 0.9 to 1.1.
- The records of 0.4.0 stay readable, and are never freed: nothing says what names them.
- A departure whose lines are all lifted stays on its object, and names its records, until a later move replaces it.
- An export, and a list of missing restrictions, still carry each departure with whole lists.
