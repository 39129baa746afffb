# A neglected queue must not hold up a store

**The problem.** [Replays of real histories](rates-of-questions.md) in which nobody answered slowed down after some hundreds of nights, and one stack was in the permission
store's `Apply`, in `provisional.withoutLonger`. A store applies one entry at a time, so every revocation waits for the longest.

**How we knew.** Form letters show it in seconds. There are 30, and ten have a wall. Each night one vanishes, and a new one may have come from any of the last four that did.
The nights' own entries stayed near 0.1 s. But one revocation on the first letter's old id took 9 ms after 50 nights, 1.3 s after 100 and 7 s after 200.

## The causes

The stack blamed the comparison of paths, and that was a wrong guess: making it nearly linear gained nothing here.

1. **The walk over links.** `reach` read and followed an id's links again whenever another way to it arrived. Before questions, a second way seldom changed anything. With paths, each does.
2. **The bound was too wide.** 64 paths of 32 hops are 2,048 hops for one wall, and a listing has an item for each different hop.
3. **The version store had the same fault, and worse.** A document passed on one arrival for each way to it. With three givers for each letter, a put of the first and the
   last took 28 ms at 12 letters, 0.37 s at 16 and 4 s at 20. We found that by reading, and no replay showed it.

## The rule

> An entry works once on each link and restriction that it touches. A restriction keeps at most 128 hops in all its paths, and 32 in one. Past that, a path keeps its last question and its last hop.

Ids are visited in topological order, so only a cycle needs another round. Arrivals that differ only in their paths are joined. Neither approximates anything.
A cut path has only hops of the whole one, so it ends no sooner. It has a question, so it is listed. And it ends at its holder, so that holder's release ends it.

The last was not true before. A hop that a path took twice kept its first place, so after a cycle the cut could drop the holder's own hop, and the wall outlasted the holder's release.
The new twin of cut paths found that in its eleventh history. Such a hop now counts at its later place.

## What each change gains

The letters after 200 nights, with the real store in memory. Three alternating runs, on four cores that other work kept busy, so trust the counts before the times. All times are in ms.

| change | the revocation | its reads | longest night's entry | listing | one answer | stored |
| --- | --- | --: | --- | --- | --- | --: |
| none | 15,294; 8,859; 14,694 | 40,666 | 93; 77; 108 | 323; 269; 301 | 706; 531; 392 | 11.1 MB |
| only: follow each link once | 433; 172; 319 | 2,044 | 99; 66; 77 | 449; 157; 264 | 785; 417; 407 | 12.1 MB |
| only: 128 hops in all | 664; 441; 296 | 18,225 | 50; 22; 22 | 419; 105; 90 | 436; 147; 126 | 4.3 MB |
| only: compare paths by their rarest hop | 17,396; 9,966; 6,941 | 40,666 | 120; 44; 68 | 402; 300; 209 | 593; 481; 298 | 11.1 MB |
| only: a set for a listing's hops | 16,489; 13,951; 10,489 | 40,666 | 121; 75; 70 | 400; 488; 268 | 534; 717; 382 | 11.1 MB |
| the first two | 32; 45; 58 | 2,044 | 29; 44; 22 | 158; 174; 168 | 196; 157; 179 | 4.7 MB |
| all four | 24; 54; 26 | 2,044 | 23; 29; 20 | 109; 165; 147 | 204; 163; 252 | 4.7 MB |

The third change stays for another case. Cut paths are as many as a holder's last questions, and no bound may drop one. When a register with 624 givers took 16 more,
the entry took 376, 419 and 469 ms without it, and 17, 23 and 15 with it. The fourth removes a like square from the listing, and we measured no gain from it.

Joining arrivals took the version store's put at 20 letters from 4 s to 15 ms. At 200 it takes 0.5 s. Those are single runs.

## The real history

The 18F handbook, 30% restricted and unanswered, for 900 nights. One run of each, side by side on busy cores. The second had the table's four changes, and not the joined arrivals.

| | before | after |
| --- | --: | --: |
| The permission store's longest entry, and so a revocation's longest wait behind one | 350 ms | 237 ms |
| Its entries over 20 ms | 295 | 165 |
| A night's import, nights 801 to 900: mean, longest | 1.9 s, 2.6 s | 1.8 s, 2.7 s |
| Files more restricted than the truth | 144 | 143 |

So **a night's import is no faster**, and this history had no entry of seconds by then. Each run's gateway had used six minutes of CPU, and its version store a minute and a half.
We took one stack of each gateway and no profile: one was looking for retracted text in a put (`loading.reworded`), and one was reading the queue. That slowness is not mended.

## What it costs, and what still grows

- Paths are cut sooner than at 64 paths, so in a tangled queue the release of an early question leaves more standing, under later ones.
- The work is linear, not constant. A wall on an old id must reach every file that may have come from it: 78 ms for the 400 letters of 400 nights. Where old ids are used again,
  links multiply, and it took 0.4 s. Splitting that over several entries would leave files open in between.
- A listing and an answer still read the whole queue, in the gateway: 0.5 s after 400 nights.
- We didn't build a bound on the last questions. It would need a question that stands for many givers, and that nobody could judge.
