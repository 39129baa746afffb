# Ranking by words without a leak

BM25 weighs a word by how many chunks have it. Scores are not rechecked, so an index-wide count tells an asker which words the
forbidden documents hold. The requirement was stricter still: not even a document that a lagging shard still counts may move a score.

## Where the weights come from

| option | why not, or why |
| --- | --- |
| A fixed table of English | No leak and one round. But it can't know that "agreement" is common in contracts. Rejected on paper, not measured |
| Each shard counts what the user may see, and the gateway rounds the sum | A count can't be rechecked. However coarse the rounding, some count lies at its edge, and a revoked folder is thousands of documents |
| Weigh by the candidates that came back | They are the best matches, so every word looks common in them |
| **A sample for each word, every chunk of which is rechecked** | Chosen. The 32 visible chunks with the lowest hashes are a function of the visible set alone |

It costs a second round to the shards, of which the first runs beside the fence, and 32 rechecks a word. A lone word needs
neither. Against exact counts, samples cost up to 0.005 of nDCG on Cranfield and the contracts, and up to 0.02 on the 38
questions about policies. One shard and seven give the same figures to four digits.

At first the samples were checked once, and later pages kept the first page's weights. An independent check pointed out that a
revocation could then be in an answer and not in its weights, and that an answer whose samples had missed a shard was not marked partial.
Now it is, each page draws its own samples, and they are drawn again at the answer's snapshot. If the weights differ the search starts
again, but only twice, since a busy document would otherwise use up its rounds. It then keeps weights from a snapshot fenced for it.

Two more things would have leaked. Equal scores are common, and row order follows everyone's documents, so ties go by name, and a
shard whose list ends in a tie is asked again. And a fusion of ranks depends on who else was ranked, so hybrid search adds two scores.

`TestSearchByWords` compares scores bit for bit with 450 forbidden documents absent, present, just revoked while the shards are cut
off, and gone. With the recheck of samples taken out it fails at the third.

What remains: hybrid search with a vector is approximate (`hybrid-recall.md`). Forbidden
chunks that a shard still counts can take others' places, so they can change whether a marginal chunk is found, as they can in vector
search, though not its score. Times are not disguised.

## The formula

nDCG@10. The questions on contracts and policies are model-labelled: one for each of some passages drawn at random. They are few,
so differences under about 0.02 mean nothing. All rows but the last two are from a harness without a cluster.

| | Cranfield, 225 | contracts, 106 | policies, 38 |
| --- | --: | --: | --: |
| the text alone | 0.381 | 0.769 | 0.681 |
| a flat bonus for the title, and one for adjacent words (d722069) | 0.396 | 0.795 | 0.750 |
| the title as one more occurrence, and a smaller bonus | 0.397 | 0.825 | 0.732 |
| and Robertson's weights in place of Lucene's, with the shorter stop list | 0.388 | 0.817 | 0.699 |
| the shorter stop list alone (c3e8c0e), through a cluster | **0.394** | **0.839** | **0.719** |
| SQLite's FTS5 | 0.379 | 0.841 | 0.682 |

My first guess passed Cranfield and lost to FTS5 on the contracts, whose titles are not repeated in their text. I then wrote 65
more questions, since 41 couldn't tell the variants apart, and tried about ten. So these sets did choose between variants, and the
figures are not held out. k1 and b were left at their usual values, though 0.9 for k1 did better on the contracts, where the
result is a tie with FTS5. The built-in embedding scores 0.09, 0.39 and 0.16, and hybrid search gives it no weight. The balance
between words and a real model's vectors is by argument only: no model was tried.
