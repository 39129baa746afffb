# Operators

[A census](a-census-of-cost.md) has replaced the bound on the cost that is described here.

**The problem.** `insurance -liability` put the excluded word first, and `"a" OR "b"` required both. The answer said that operators weren't supported, and that was all.

## What a space means

| option | verdict |
| --- | --- |
| AND, once a query has any operator | Adding `-cargo` to a question of ten words would leave nothing |
| OR throughout, as in Lucene | `flood claimant:Kowalski` would find everybody's floods |
| **Words beside no operator are one plain query, and all else is required** | Chosen. Adding an operator only takes results away |

None of the rules for capitals and labels may ask whether a key exists, since that would tell what is hidden. They look only at the text. My first version read an operand as plain words, so `-third-party` excluded every "third".

## Where the condition is judged

Only the last was built, so the costs of the others are arithmetic.

| option | verdict |
| --- | --- |
| Row by row, once a row has scored | If few rows pass, the bar never rises, and an auditor's search scores millions |
| Bitmaps of all the user's rows, before the search | Reads every list in full, though bounds would have skipped nearly all |
| **On the masks of the rows that are left after step 2** | Chosen. A plain search gains one test of a pointer for each batch |

Postings can't settle a phrase, nor a document with a newly withheld title. So the sieve answers "may" and "surely", a negation swaps them, and the text is read where they differ.

## A stale shard

A document that a stale shard excludes by a withheld title is never proposed, so no recheck sees it, and its absence confirms a guess. A query with an exclusion or a key therefore tells the shards of every label that was
withheld after their revision. A plain query tells them only of those that it meets. With either taken out, the test of two clusters fails: on `(w2 AND NOT Annemarie) AND NOT title:Anne*`, and on `novarski w39`.

## A bound on the cost

I first bounded only the chunks read. Then I timed common phrases, whose wordings are read for a sixth of the rows each, and 32 of them would have taken seconds. Both now share one budget. It counts only rows that the user may see,
or else a query tuned to just under it would ask about hidden ones. Near the limit, the order of rows can still decide a refusal. A stale shard [has its count rechecked](limits-that-tell-nothing.md).

One shard of the typed workload with 3M rows, on an otherwise idle EPYC. The range of three runs of `BenchmarkCostliestOperators`, for an auditor:

| query | ms |
| --- | --: |
| the commonest words, 64 in all, joined by OR | 6 to 9 |
| the same, each excluded | 15 to 27 |
| a word in a key that every document has, less another | 10 to 17 |
| four of the commonest prefixes | 137 to 147 |
| `"of the" OR "in the"`, which uses 44% of the budget | 154 to 167 |
| refused, for excluding the phrases or the form that it seeks | 126 to 193 |

The benchmark's usual queries with operators take 378 to 440 µs a call there, twice what a plain one does. Their p99 is 3.0 to 4.3 ms, and an auditor's 22.

## `U.S.` and `US`: tried, and dropped

I had the query ask for the other spelling too, at half weight, which needs no new format. But `US` has the term of "us", so `U.S.` found and counted every "tell us", and each two capitals of a pasted heading gained a term.
Three tests of copied text and of names failed. It needs a term for a stop word in capitals, and so another format of postings.

## Tests that changed

`TestSearchByWords` required `flood NOT fire` and `flood -fire` to be reported as plain words. It now requires that of `flood NEAR fire`, and `TestOperatorsAgreeWithANaiveTwin` holds the others to their meaning.
