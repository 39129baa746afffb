# Typos without a dictionary

**The problem.** With one slip, none of 200 words of the contracts was found. Shards keep only hashes of stems, and a dictionary of the index would show forbidden words.

The search is first answered as typed. If neither its samples nor its results have some word, the gateway samples that word from all that the user may see. If
that is empty too, it samples the word's few hundred neighbours, and searches again with up to three. Every chunk that took part is rechecked at the last snapshot.

Each of 200 words is in at most three chunks of the contracts, gets one random slip, and must find the first of those among ten results.

| step | found, for three seeds |
| --- | --- |
| The commonest stems, each spelt as one of its first four sampled chunks spells it, or else anyhow | 189 (the first seed only) |
| A spelling that those chunks lack is looked for as a phrase, and dropped if nothing has it | **195, 194, 192** |

I had guessed that the stem would be enough. But "commonli" has the stem of "commonly", and the ranking prefers the form that was searched for. What is still missed is
a slip that gives another word that matches ("filed" for "filled"), or two forms of one stem ("ensureu").

At first a correction weighed as its rarity says. In a small corpus many well-spelt words match nothing, and their rare neighbours outranked the words that did: the
demo's mean reciprocal rank was 0.897, under its test's 0.9. With at most half the weight of the rarest word that matches, it is 0.910.

| nDCG@10 | Cranfield | contracts | policies |
| --- | --: | --: | --: |
| without corrections | 0.3917 | 0.8511 | 0.7295 |
| with them | 0.3917 | 0.8511 | 0.7495 |

The last two sets are model-labelled, and the last has 38 questions, so its gain means little. Queries of over ten terms aren't corrected.

**The cost.** A word that neither the samples nor the results have costs one more round to every shard. A typo's neighbours share that round. It then costs a fetch, up to eight rounds for spellings, and the second search.

Prefixes such as `subsid*` can't be expanded in this way, since a prefix has endless completions. [Shards expand them](prefixes.md).

**A race that `picket chaos` found.** A word's absence and its neighbours' presence were asked in two rounds. A document was indexed between them, so the answer said
"Nothing matches clause, so it was searched as claus", above eight chunks with "clause". The checker saw only scores that no weights explained, and I first suspected the pilot and the samples.
Now a word that the corrected answer's own results have is no typo.

**A word as typed comes first.** Half the weight did not ensure that: a short chunk with two corrections beat a long one with the typed word. To make corrections light enough would
leave them no say among the chunks that have a typed word, so "cellar subsidance" would not put the chunk with both first. Instead a chunk with any typed word earns a sixteenth
of the full score, and one with none has its points divided by 32. A bonus of a half with no division gives the same order, but each typed term's bound would carry that half.
