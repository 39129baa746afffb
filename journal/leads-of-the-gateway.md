# Leads about the gateway, feeds and readers

Each had been read in the code or seen once. A model tried them on separate processes, unless a row says otherwise.

| lead | verdict |
| --- | --- |
| A feed's third id that names only the first misses the second's wall and retraction | True, and [mended](bugs/third-id-misses-seconds-restrictions.md) |
| Late copies of `SaveRoots` and of a source's note | Not reproduced. A root, a feed's history and a sync's note each lay in a proxy until a later run had ended. No root or history changed, nothing was granted, and the next sync passed. Each write names the value that it replaces |
| A preview uses changes of another revision than its copy of the mirror | True, and [mended](bugs/preview-mixes-revisions.md) |
| `audit verify` found only 7 of 9 real leaks | True of such races, and left: see below |
| A gateway vanished under clients that hang up | Not reproduced. Sixteen clients closed or reset 18,103 calls of eight kinds at random moments, and 48,660 against a build with the race detector. No node ended, panicked or raced. HTTP/2 and TLS were not tried |
| A request's parts are charged to its lane before its credential is confirmed | Refuted as a harm. A key is checked against the mirror before its body is read, so only one whose revocation the gateway has yet to hear of is charged, to its own account. All 474 large requests with a revoked or wrong key were refused, and no honest write beside them |
| An answer was `partial` during an interrupted `gateway add` | Not reproduced in 3,648 searches beside twelve commands that were interrupted or killed. It had been one in 5,834, so that doesn't clear it |
| A search took 12 s and 1.2 GiB over documents with 16,000 metadata keys | True. It is [now charged](bugs/metadata-keys-are-not-charged.md) for that memory, and [refused](bugs/many-metadata-keys.md) past 2 million keys |
| Folders 256 deep hold the mirror's lock for 30 ms a search | Not reproduced. With 300 results, each below its own 250 folders, a whole search took 14 ms against 12, and revocations beside four such were no slower |
| A flood of under 100 callers passes for its victim | True in the regulator's simulation, and open: see below |
| In a PDF, a raised digit of full size joins its number | True in the reader's tests, and [mended](bugs/pdf-raised-digit-joins-its-number.md) |
| In a PDF, spaced letters are served one by one | True only of gaps that are drawn like spaces: see below |
| Text is served though it is blurred, in a collapsed column, unfilled or on a full pattern | True in the readers' tests, and [mended](bugs/blurred-and-unfilled-text-is-served.md) |
| The planted `any-life-counts` survives `picket chaos` | True, and open. It passed two minutes with ten moves and six clones. The simulation catches it. I didn't find out which other defence hides it |
| Six fixes in [the review](bugs-review.md) have no test | Three have one now |
| An expiry that is first set along with `moved_from` is lifted by the same feed's `never_expires` | True, and within the promises: a current file is its source's word, and one with an earlier `--as-of` lifted nothing. A new id doesn't inherit that its source had said never, so its first date doesn't count as brought forward, as it does without the move |

## What verify misses

With the planted `reused-fence`, 5 of 1,200 searches at one gateway missed a write that another had just acknowledged, and verify passed.
Each began as soon as its write was answered. The manual says that verify orders two gateways only to within a round trip and the clocks' skew, and 50 ms more
under steady writes. To judge more finely would call honest responses stale. The first 7 of 9 needed a fault that has since been mended, so I can't say that it had this cause.

## The small flood

`testContest` has an application and a flood share twelve servers. With floods of 16 to 96 callers, 14 of 24 cases left over 1% of the application's searches slow or refused,
and three left all of them so. Such a flood never has `fillingCost` under way, so the two never change places.

A third of that constant left 4 failing cases, and a sixth left 4, two of them others. So no value of it is a cure, and a lower one would sooner take a busy application for the flood.
I left it, since that needs timing on a quiet machine. No answer is wrong.

## Spaced letters

Letter spacing (`Tc`) is read rightly. A word whose letters are each moved by 0.3 of their size was served as "E X C L U D E D", and a search for the word missed it.
TeX draws every space in just that way, so joining such letters would also join "A B C" or "1 2 3" in a row, and change numbers. [The fix](bugs/pdf-spaced-letters.md) asks for more evidence.
