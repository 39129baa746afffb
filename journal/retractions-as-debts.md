# Retractions as debts, and marks without end

## The problem

At c850a07 a retraction was remembered only if its text could be read at the right moment. An independent check found four ways
in which it was forgotten. A shard paused for 1.3 s over a retraction and its correction. Sixty-five puts dropped the marks. A
footnote's plain digit made a sentence new. A stale folder undid a merge. Each time the code knew nothing, and opened.

## Debts

The gateway used to write the next version's whole record, so whatever it failed to learn was lost. Now the store copies debts and
marks to the next version itself, and a put can only name marks to lift. Index nodes erase no content that a debt names.

| while a debt can't be paid, a load | verdict |
| --- | --- |
| fails | Not built. One shard that is away would stop the expiries of a whole batch |
| marks the new text as suspect, as c850a07 did | Removed. The marks outlived the doubt, and "the file has shown it" was a guess |
| holds new text back, and the next load judges it again | Chosen |
| pays the debt from the file, if its digest is the version's | Not built. A load overwrites a retracted record's digest, so a match proves nothing |

A debt becomes *forgotten* only when every index node has answered that it lacks the content. It affects 0.1.0's whole retractions, c850a07's overflows, a document
that is retracted after its file's content was erased, and a debt that a backup caught.

| what ends that state | verdict |
| --- | --- |
| Nothing | Every nightly change to such a document needs an operator, for ever |
| Any load with `reinstate` | The next file had the retracted clause again, and an old test failed |
| The same, but stale files and plain puts stay held back (*forgiven*, bb5c14b) | Removed. A copy with a fresh date served the clause, and nobody had said so |
| A flag that says only that, `--reinstate-unknown` | Chosen. `reinstate` lifts only the text that it brings, and the store has one state less |

Text that was held back meanwhile is marked, so it stays out after that flag too.

My first version held back too much. In the paused-shard script, 2 of 8 documents lost a clause that their correction had
reinstated. I saw two races that would do that, and closed both: marks that were taken before the correction could land after it,
and a debt could be paid between a put's plan and its commit. Now a payment names the version that it was compared with, and a put
names the debts that it saw.

What c850a07 forgot in the paused-shard case left no trace in the record, so no migration can close it.

## Copies that lacked the text

Seed 528751 failed at c0051bb as it had before 7002a1f, for another cause. The version store's history showed no unpaid debt. Five documents
had become *forgotten*, one of them 17 minutes before the model could object. Each time a chunk had been retracted, never a whole document, and
four times a `copy add` had ended within a second. Nodes erased nothing that a debt named, but they left retracted chunks out of new copies,
marked or not. A gateway that asked such a copy first took the text for erased, though the voters had it.

| option | verdict |
| --- | --- |
| The gateway asks on until a copy has the text | Not built. `marked` is a count, so it can't tell which blank chunks have marks. And voters that are replaced one by one would lose the text |
| Copy a retracted chunk until it is marked | Chosen. A node then blanks only marked text, whichever way it does so. The cost is one more disk with the text, until the usual erasure |

Reading the other ways to *forgotten* found one more. "Every index node has answered" counted the nodes in the gateway's own `cluster.json`, which may
lack a new shard, or change during the fetch. Neither now counts as an answer.

At a984810 the same seed passed for 12 minutes on four cores, and left none of 5,603 documents forgotten. The failed run had two in its first six.

A debt of a whole or superseded version is still never copied. It is forgotten if every disk that has it is lost or moved before any gateway reads it.

## Marks without end

The benchmark's hottest documents are retracted and put again with new text several times a second. With marks in the record,
records passed 64 KB within minutes, the version store compacted 26 to 40 MB a second, and mirrors waited 20 to 30 ms.

| option | verdict |
| --- | --- |
| Drop them past a bound (c850a07) | A plain put could then bring old text back |
| A key for each mark | Not built. A long document's retraction would be tens of thousands of ops, and it mustn't be slow |
| A page for each write, keyed by its digest | Chosen. A retraction writes only what it adds, and a catch-up copies the keys that it lacks |

Pages fixed the writes, and not the reads. `BenchmarkPutAfterManyRetractions` has 48,000 marks in 1,000 pages. These are single
runs on a machine at a load of over 100.

| a plain put with `reinstate` | ms |
| --- | --: |
| reads and searches every page (2ab451a) | 220 |
| past 32 pages, reads none | 5 |

Such a put needs the marks only to lift some. I first had it lift nothing, and an existing test showed the flaw: a paragraph that
every edition kept was held back by the next load. So the version says that its lift is pending, and the next put that reads the
marks lifts what that version serves. Loads, and puts without `reinstate`, still read them all.

## Footnotes

A mark is a digest, so old marks can only be met by changing the new text. It is searched without up to three of its small numbers.
Digits that end a word are dropped on both sides, so a renumbered footnote is found too. That held back `tier2` after `tier1` was
retracted, which c850a07 served. Nothing in `Flood3` against `tier3` tells them apart but the word, so a short list of words takes codes. A
word that the list lacks errs toward holding back. Looking for the footnote itself would err the other way.

A sentence that c850a07 marked *with* its digit is met by putting each number up to 99 after each word. That is cheap because the mark's
length says how many digits are missing, and its opening rules out nearly all sentences. Two such footnotes in one sentence are missed.

## Stale folders

The script's cause was one line: a returning file's old record made its sentences seem old. But a sample of 24 sentences can't show
that one clause has left a long file, so the neighbouring inputs still leaked.

| option | verdict |
| --- | --- |
| Refuse a folder that is stale as a whole | Not built. It misses two stale files among fresh ones, and a deleted file may come back with no flag |
| Compare a stale file with every retracted sentence | Not built. The same clause in an unrelated document must be served |
| Record each transfer of text between files, and follow it when the text returns | Chosen. It needs no dates, so a copied folder is no different |

To see a transfer, an import with new text has the gateway read the stored text of the files that changed. The property test
found my wrong guesses, all of which held back too much through its one shared paragraph. None leaked.

| a transfer is recorded when | seeds that fail |
| --- | --- |
| a file loses a sentence that just one other has | 3 of 24 |
| a file gains a sentence that just one other had | 4 of 150 |
| the same, if the other loses it too, or there are four sentences (2ab451a) | 3 of 200 |

If that text can't be read in 5 s, the import goes on with the sample, since its walls must not wait for a shard. One clause of a long
file can then move unrecorded. So can one that is copied on one night and deleted on another, or that goes to a folder that is imported apart.

A review added a rule behind the transfers (`tree/stale.go`). Each root has a history in package `age`, of its newest date and the versions that
were replaced. A stale file that gains a sentence of another document, with no move between them, stops the import until `--as-of` says it is meant.

| for a stale file that gains text | verdict |
| --- | --- |
| Always refuse | Not built. Every deleted file that came back, and every undone edit, would need an operator |
| Give it the restrictions of whatever shares a sentence | Not built. A standard clause would spread walls, which only `lift` takes away |
| Hold back that file, and load the rest | Not built. The rest takes the clause out of the walled file, so a second run would find no reason to refuse |
| Refuse the import if another document has the sentence, or can't be read | Chosen. In 5 of the property test's 24 seeds an import is refused, and the test then insists with `--as-of` |

For JSON Lines and Parquet only an expiry can be lifted by a source's word, and one that it had brought forward already stayed.
What was missing was an older file that had never been loaded, so each source now has the date of its newest file.

## What the patterns cost

Under the typed workload's churn, fingerprints took 7% of a gateway's CPU, nearly all of it in `regexp`'s backtracking. Each pattern now runs only
where a plain scan finds the bytes that it needs. Marking a typed document and screening its next edition went from 16.3 ms (462deca) to 3.7, one run
each on a shared machine. The marks and findings were the same for 150,000 random texts of digits, stops and numerals.
