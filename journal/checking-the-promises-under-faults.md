# Checking the promises under faults, after zones, the time floor and relayed writes

A model that wrote none of those changes recorded what clients sent and got back while nodes failed under load. A checker replays the writes in a model of both
stores, and judges every answer and refusal by it. All ran on four cores.

| run | faults | reads | writes | broken promises |
| --- | --- | --- | --- | --- |
| Kills, pauses, cuts, old and empty disks and wrong clocks, while an operator reshards, rotates and backs up; two runs | 89 | 32,340 | 16,112 | none |
| Three zones, with gateways cut from a leader in 12 of the faults | 34 | 11,787 | 6,088 | none |
| Large writes, five replicas a store, a short log | 23 | 6,784 | 2,890 | none |
| Power cuts, on loop devices | 12 | 5,855 | 5,835 | none |

| promise | what the record is checked for | what it can't show |
| --- | --- | --- |
| 1, 2, 3 | No snapshot lacks an acknowledged write, or has a later one without an earlier; each result is allowed at it, with its version's text | |
| 4 | No expired text; the snapshot's time is near the true one | Clocks that go back together, which [have their own cases](time-floor.md) |
| 5, 7 | Nothing is missing after 30 s or a wait; recall; no repeats or gaps in pages | Latency; a shard [30 s behind](replicas-far-behind.md), since no fault lasts so long |
| 6 | Documents that were written once are there at the end, and so are one user's entries in the trail | The loss of a [whole zone](placing-replicas.md) |
| 8 | An abandoned write of each kind undoes no later restriction | |
| 9 | A load brings no retracted text back | Files, feeds' moves and restores |
| 10 | One replica's old or empty disk changes no history | A majority that goes back |
| 11 | Held versions are read back; purged text is on no disk | |

## Where the checker was wrong

| it reported | which side is right | it now demands |
| --- | --- | --- |
| A put with `based_on` was refused after a load that made no version | The product. Promise 8 covers a write that changed nothing, and the manual counts such a load as a put | A load of that document after the token, and sent before the refusal |
| A chunk without its metadata was wrong text | The product. The manual withholds metadata that has yet to be compared with retracted text | The right text, a retraction in that document, and the flag in `GetDocument`. That flag is now checked for titles and values too |
| An MCP passage had no text | The product, which caps the answer and says `omitted` | That the citation is allowed, and that a long passage filled the answer |

## What the record missed

The six faults that this check found all came from reading the changes, and five were then shown with one case each: two in [retention](retention-in-the-stores.md), two in
[the lag of replicas](replicas-far-behind.md), one in the [time floor](time-floor.md) and one in the [trail's zones](placing-replicas.md). The record's faults last seconds, and its settings are ordinary ones.

## A correction in a partial answer

In a later run, four answers were both corrected and `partial`, which the manual rules out. Each search was under way when all of a shard's replicas were killed, so the survey of words was whole and the
corrected search was not. Nothing leaked. The gateway now returns the answer as it was typed, with `partial` set, as it already did when the survey failed.
