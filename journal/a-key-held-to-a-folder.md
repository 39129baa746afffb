# A key held to a folder

**The problem.** An application's search key asks as any user, so it could read every team's documents. `within` is no answer, even if the gateway forced it
on each request. It is a filter, and filters deliberately change no score and no correction: samples and surveys leave them out. So the words of other folders
would still show in the weights, and in "did you mean". `GetDocument` and `Check` have no `within` at all.

## Options

| option | verdict |
| --- | --- |
| Force `within`, and add it to samples, surveys, spellings, late documents, `GetDocument` and `Check` | Not built. The search tests `within` in eight places, and each new path would have to remember it |
| Judge by the ids' prefix, as for keys that write | Not built. Folders move, and a corpus's ids have no common prefix |
| Close the document's chain in the mirror's snapshot | Chosen. Outside the folder is then just "may not see", which every path already keeps out of its answers, errors and `partial` |

`authorize` puts the folders in the request's context, `Gate.Begin` takes them, and each snapshot of that read is confined. The search has no line about it.

**The hint.** A new field of the shards' request would have had to be copied in five places that build such requests. So the folders ride first among the user's principals,
with a mark, as walls-only groups ride last. A shard treats them as `within`, and intersects the two if it has both. With the hint taken out, the twin test
still passes: it only saves time. With the gate's rule taken out and the hint left in, it fails.

A first thought was to name the folders that have left F to a stale shard, as closed folders are. But those close all below them, and the folders above F are outside F.
So a stale shard is told document by document, as with `within`.

**Earlier releases.** 0.3.1 ignores fields that it doesn't know, and would take the key for an unconfined one. A scope of its own would be refused, but `set-scopes` at an old gateway
would then widen it. So the record's hash covers the folders. Without them, the key is unknown. None is made before the upgrade is final either, and 0.3.1 doesn't start after that.

## What it costs

Eight shards as processes on six cores of a shared machine, 600,000 chunks of Zipf words, and one user who sees them all. The same searches go through a confined key, and through a plain one with `within`,
in turns of eight, sixty times. Each figure is the median ratio of all nodes' CPU, of which a search took 5 to 12 ms. A first try with five turns of eighty gave anything from 0.86 to 1.5 for equal work.

| the folder has | one word | three words | by vector | with a facet |
| --- | --: | --: | --: | --: |
| 300,000 chunks | 1.00 | 1.01 | 1.00 | 0.96 |
| 60,000 | 1.02 | **1.28** | 1.00 | 1.02 |
| 6,000 | 1.03 | **1.23** | 1.02 | 0.99 |

Once the gateway remembered who sees little, and asked all shards in the first round, three words gave 1.06, 1.26 and 1.22: that saves a round, but no call.

**Several words in a small folder cost more than with `within`,** by about 1 ms of waiting. A query's weights come from one sixtieth of the documents, on one shard, if that has 4,096 visible chunks. With `within` the whole firm counts.
The key may use only its folder, so below about 245,000 chunks it samples every shard, as a contractor does. That is the price of scores that tell nothing of the rest. Two ways around it were not built:

- Take the slice however small. A folder of 6,000 chunks would weigh its words by 100, in which most words of a query don't occur.
- Keep samples on the gateway between searches. Scores would then depend on what was searched before, and when.

## What the review found

No way to parity that keeps the promise. The weights are a statistic of F, which lies on every shard, and candidates can't be ranked before them. So all shards are called twice, where `within` calls
them once: by the code, 18 calls against 10 on eight shards. Neither of these was built:

- Leave out the slice's call. The samples of everything show that the slice is too small only while its shards have under about 4,500 visible chunks each. That saves 2 of the 18 calls, and only for the smallest folders.
- Keep earlier samples as a mere guess, and send its weights with the call for samples. No score would depend on it, but it helps only if this key and user have sought every one of the words before, and the wait would tell that they had.

Twins that differed by 146,000 documents outside F gave the same answers, errors and lengths of page tokens to 460 searches of up to three pages. Unconfined searches of the same user came between them, and for 60 of them
the shards didn't know that 6,000 documents had left F. So did smaller twins that differed in files' names and paths, also over MCP. On both, each hybrid total and facet equalled that by keyword, with withheld titles and values too.
