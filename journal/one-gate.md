# One gate

**The problem.** What a response may hold was decided in four packages: the recheck in `mirror`, seals in `fanout`, titles and metadata in `search`, and the
fence in `gateway/view`. Get, check and export each put those together again. A candidate had its text and title in public fields, whether or not it had passed,
so any change to a search's rounds was a change to the safety argument. A search went back to the recheck from eleven places, in a loop with no bound of its own.

## What was chosen

`consistency/gate` has types without exported fields. `fanout` still checks seals as replies arrive, since a bad seal must send the fetch to another replica. But it
does so through `gate.Text`, which has no method that returns text. Only a `Passage` of the same content and position reads one, only a fenced `Snapshot` makes
a passage, and `Respond` takes only passages of its own snapshot. `forbidigo` closes the ways around: in `gateway` and `fanout`, nothing may read the mirror, and
nothing but writes and the check of secrets may decode content. A file with four such calls got four findings.

| option | verdict |
| --- | --- |
| The gate runs the whole search | Not built. The rounds, the samples and `fanout` would all be inside the argument |
| The gate keeps opened text in a map by chunk | Not built. Text must outlive a round, and a field of the candidate does that with no lookup |
| A linter's rule alone | Not enough. It can't tell a rechecked candidate from another |
| Forbid making a `Result` elsewhere | Not built. The trail and the adapters name that type. Forbidding the sources of text leaves nothing to put in one |

A search now has at most 256 rounds, and a get 32. `TestNoReadMissesARevocationUnlessItsFenceIsOff` shows search, get and check leaking without the fence.

## What it costs

The gateway's CPU for each search, in ms, before and after, run in turn on four cores of a busy machine (`picket bench --chunks 20000 --store-replicas 1`,
8 s, a tenth of the usual churn). No run had a violation. The runs differ by more than the builds do, so a change of under 10% would not show.

| workload | before | after |
| --- | --- | --- |
| vectors, 1,500 a second | 0.80, 0.69, 0.84 | 0.69, 0.76, 0.81 |
| typed words, 500 a second | 2.16, 2.13, 2.29 | 1.98, 2.18, 2.32 |

## The size of the argument

These are the lines of the files that `consistency/doc.go` names, comments and blank lines included, when it was rewritten.

| part | files | lines |
| --- | --- | --- |
| **A read:** gate 880, rule 395, fence 1,163, closed pairs and time 316, mirror 2,042, seals 721, labels 832 | 52 | **6,349** |
| The asker's credential | 7 | 1,189 |
| Scores by words | 8 | 882 |
| Writes | 44 | 7,576 |
| Recovery | 20 | 2,326 |
| Legal holds | 7 | 1,234 |

So a read rests on 6,349 lines given the stores and the user's name, and on 8,420 with credentials and scores. Generated code, the transport and libraries aren't counted.
The figure for writes has only the first file of each state machine. Most of the fall from 27,500 comes from stating the premises apart. The gate itself took out only
`fanout/fetch.go` and the search's seven files, about 1,000 lines, and has about 860.

## What is still outside

- Scores. The gate rechecks each sampled chunk, but it is the search that makes sure the weights came from the answer's snapshot.
- A search still has eight reasons for another round. They are in two functions, and none can leak text.
- Writes read stored text to compare it, so the linter excuses `gateway/write` from the rule about decoding. `ReadKept` and `QuoteTraces` go through the gate.
- Planted bugs are still named in about two dozen lines of product files, each as `planted.On`, which is a constant false without the build tag. An ordinary binary has none of
  their symbols. A pair of tagged files for each would add more lines than it hides.

## Tests that changed

`TestASharedLabelOpensOnlySealedText` read a candidate's title and text. It now compares the `gate.Text` with one that came with its own label. The checks of the
hashed embedding in `schema/content`'s tests are now `TestAChunkWithoutAVectorHasItsTextsUntilItIsBlank`, since `schema` no longer embeds.
