# Who dates the log

## The problem

Every entry had its leader's wall clock. Searches outvote one wrong clock, so `status` passed, while seven scripts showed what such a leader did to everything
that goes by dates. `release` named a gap that began after a lost revocation, or skipped a lost retraction. `explain --at` denied a served document.
`restore --to` was off by the clock's error, in either direction. Each earlier fix had guarded one reader of dates.

Late and early are not alike. An operator takes all before a gap's start to have survived, so a late date leaks. An early one mostly costs repeated work.

## Options

| option | result |
| --- | --- |
| Date an entry by its command's `past_time`, and by the time floor if it has none | Eleven lines, and six of the seven scripts passed. But `past_time` is 0 while the other store is down or any clock is in doubt, and for every operator's write, so those got a date from the last write before them, however long ago. A fork got the floor too, and version numbers jump past a fork's date: two returns to one disk would have used the same numbers. Dates also stopped being unique, and three readers tell copies of a store apart by them |
| The leader takes the median of its peers' clocks | Not built. It can't help a store with one replica, or with all on one host |
| Operators' writes raise the floor too | Not built. One command from a wrong machine beside wrong stores would have queries refused |
| A new field in the command | Built, and wrong: a replica of the last release stops at a command with a field that it doesn't know |
| **The sender dates each attempt, beside the command** | Chosen |

Every `store.Client` already hears replicas' clocks in its polls, so `store.Clocks` costs no message. It gives the latest time that the sender and a majority have all reached.
That also replaced `AgreedTime` and its polls for archives and backups. The leader adds the write's wait in its queue, and dates what has no date, or a stale one, by
counting on from the last vouched time with its monotonic clock. Its wall clock only caps that count.

## One replica, two clocks

A gateway that is 48 hours behind and stores that are 20 s ahead look alike, and a test or a script wanted each to be outvoted. The floor tells most such cases apart: a clock that is behind
a time which all once agreed on is wrong, and has no say. Where it doesn't, the earlier clock counts. The archive then seems to lag, which is safe.

## Losses

- A gap ends at the release. It used to end at the fork's date, which a slow leader put before the lost writes.
- Since protocol 8 a fork is dated by the floor, and carries the leader's clock apart, for the jump. The gap begins at the earlier of that date and the last surviving change's,
  so a late date from an earlier release's leader is corrected too.
- Lost retractions' traces are read from the last surviving stamp on, with no date. Whether an archive has lost writes goes by whether the store has the archive's last change.
- That test still compares dates for equality. Copies of a store repeat revisions and terms, so nothing else tells them apart, and a date is again to the sender's microsecond.

## Earlier archives

Nothing can recover the true end of what one clock dated: any entry of 0.3.0, and a part of a backlog under 0.3.1. `restore --to` walks past such dates, and `release` gives the gap no start.
An archive of 0.3.1 whose two single replicas were both ahead looks like any other, and so does a backup from a machine that was. At first those kept their dates, and so named a late gap.
Now no backup or archive before format 7 gives a gap its start, and `release` offers the date only as what holds if no clock was ahead.
`restore --to` still stops by 0.3.1's checked dates: walking past them too would let one slow leader bring in an hour too much.

A backlog from before the upgrade that is shipped after `finalize` has format 7, and each part is dated by its last change, which an old leader's clock gave. So entries and snapshots say `undated`
until the log has once reached the stores under protocol 8, and are then read as the earlier release's are. A part also takes no date from a change that an earlier entry has.
Giving every part the date of the backlog's start needs no field, but would hold the archive's date still through each long backlog. That was not built.
A claim has no format, so a backlog straight after one is undated too, which is safe.

## What a review found

- **`release` never left out an archive's start.** The gap had none, and `promotion.gaps` then moved it up to the last entry's date. The test stopped one call short of that, and only a real archive of 0.3.1 showed it.
- **Early is not always the safe side.** A snapshot had the earliest of the clocks as its date. With no floor to convict a gateway that was 48 hours behind, it passed for 48 hours old, which lets those before it be pruned too soon.
  A snapshot's age now goes by the middle one of the gateway's time and the two stores'.
- **The floor can be the wrong one.** After all clocks had been ahead, the one replica that still was outvoted the two that had been set right, since those were behind the floor. Now a floor convicts only a minority.
- **Seeds 7105 and 7711 of the simulation failed:** a slow gateway wrote to a lone replica with no floor. That looks exactly like a replica that is ahead, where the earlier clock must count,
  so the check asked for more than any rule gives. It now expects the gateway's clock there, and only there.
  At first only the floor that the gateway had heard counted. Now the store's own does too, as an attempt arrives, since the leader can use that.
  Expecting no tie at a replica that isn't serving was wrong, as 7711 showed again: it may lead, and take writes.
- **The held election could outlast its hearing.** A replica that was cut off after a common start still wanted every gateway's word, long after the others had served. If a zone was lost then, nobody was elected.
  It now holds only a candidate that has no entry of the hearing's terms.
- With most of a store's clocks ahead, a write is dated late. A gap still begins no later than the floor.

## Evidence

The simulation holds every write's date between its sending, less 500 ms, and its first appearance at any replica, while gateways and a minority of replicas jump by up to hours.
It passed 300 seeds, and then failed one once other changes had reshuffled them: a gateway 11 minutes behind wrote to a new store, which had no floor to convict it by.
So for a write, most of three or more replicas now outvote a slow sender. A backup keeps the sender's cap, since a host with every replica must not date it late. 900 seeds then passed.
The seven scripts pass. A lag is now also measured by the monotonic clock, from when the archive last moved.
