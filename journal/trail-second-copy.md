# The trail's second copy

*Outdated: [a response now waits for its copy](trail-waits-for-its-copy.md).*

**Problem.** A gateway that could not anchor served on for 30 s, and then lost its disk. About 250 showings vanished,
`audit who` said that nobody had seen the document, and `audit verify` passed.

**Choice (cd504d0).** The local sync stays. The open chain is streamed to one other node, at once after a quiet spell and
otherwise every 100 ms. A search only reads when that copy was last confirmed. Nothing records where a segment is:
readers ask every node, so moves, wipes and retirements need no bookkeeping. Copies are merged frame by frame, and a
sound frame is never overwritten, so mending can be interrupted, or run by a clone at the same time.

A crash with a lost disk can never be cleared, since up to 2 s may be missing. The chain's last anchor records that
window before the files are fetched back; in the other order, a second crash would make the disk look intact.

Considered, not built:

- Waiting for the copy before each response. It would be exact, and put a round trip and a remote sync on every search.
- Sealing an idle chain, so that an idle gateway's lost disk leaves no window. The next search would pay for reopening it.
- Refusing reads while anchors fail. A full version store would then stop all searches, though the copy keeps the
  entries. `status` and `verify` fail instead.

**Cost.** Alternating runs of `picket bench --chunks 100000 --gateways 2` on a machine with a load of 25 to 70 settled
nothing: worst p99 was 23, 25 and 51 ms with the copy, and 23, 12 and 42 without. So I ran one gateway of each kind in one
cluster, twice with their places swapped, 41,000 searches each (5a2f0bc, and the same with the stream taken out):

| | with | without | with | without |
| --- | --- | --- | --- | --- |
| mean search, ms | 7.96 | 8.06 | 5.56 | 5.55 |
| of which the trail | 2.13 | 2.21 | 1.50 | 1.47 |

That can't show what the keeper's ten syncs a second do to a disk that both share. It has not been measured on a quiet
machine or across machines.

**What I got wrong.** At first the manual told the operator to wait a minute between disks, since `status` passed before a
lost copy was made again. Replacing a gateway and then its keeper would have lost both. `status` now fails until then
(43a3c56). `picket chaos` found that `WhoSaw` failed once in 500 calls, when the store dropped history during the call.

## Freshness across gateways

A gateway fenced by a replaced replica polled that same replica for its floor, so verify passed ten leaks. A write's time
in the history is its proposal's, and gateways' clocks may be a second apart, so neither could prove a 100 ms miss.
Anchors now carry acknowledgments and entries their start, both as bounds on the clocks of a majority of each store
(de051be). Two majorities share a clock, so skew can only weaken the check.

With the replica's fault still unmended, verify reported 7 of 9 leaks as `stale`. I believe that the other two had polls
that the script's pauses made slow; I did not confirm it. 160 s of `picket chaos` with skews and jumps raised no false
alarm in 23 verifications. Setting all the stores' clocks back at once, by under 3 s and across a gateway's restart, could.

## Waiting for the copy, measured

Promise 6 now covers the trail, and names no exception for a running gateway's last 2 s. So I built the plain cure: the stream sends at once, and a response waits until its entry is confirmed.
Three zones 2 ms apart, a core for each node, 500 searches a second, one run each:

| | median | p99 | p99 of the worst 20 s, with a silent zone (80) |
| --- | --- | --- | --- |
| the copy follows | 6.6 ms | 14 ms | 17 ms |
| the response waits | 11.0 ms | 19 ms | **316 ms** |

It is not in the product. Every search pays a round trip and a remote sync, and a keeper's silence stops its gateway until the copy has moved. Two keepers in two zones, with the first answer counting, should mend the second,
at the price of a third copy. That isn't built. The loss stays: about 100 ms of entries, 2 s at most, and always reported as a gap.

## A keeper that retires

`picket chaos` lost five seconds of a trail. The copy had just moved off the other gateways, a shard was being retired, and the gateway lost its disk in that second. I had deleted the retired disks by then, so it is an inference
that the copy was there. But a leaving node did hand on only what nobody else had, and counted the gateway's own disk as somebody. It no longer does. What is streamed to it between that and its retirement is still lost with the gateway.

## A gap that was reported as a crash

In the next run, `WhoSaw` lacked a response from 23 ms before its gateway lost its disk, and named only the uncertain window of a crash. It had read the anchors while the chain was still open.
The gateway then anchored the loss and fetched the chain back, and after that the walk found the gateway's own disk intact. A walk that finds that now reads the anchor again.

## A store's copy while a node leaves

A leaving node handed nothing on if a store had the segment, and might hand it to a store. Until the node had left, its own copy made the store's surplus, so a gateway's tidying could delete that, and leave only the gateway's.
Telling gateways who is leaving would take a new record, and a survey from before it could still delete. So while the trail's gateway stays, a store's copy doesn't count, and no store is chosen. A retirement now waits if no gateway or index node can take the file.
