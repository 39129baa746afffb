# One normal form, and one rule for identifiers

Seven scripts each showed a search that missed what a reader sees in the text: wide commas, a half-width long-vowel mark, a
zero-width non-joiner, curly inch marks, an en dash between dates, `Ref:` before a claim's number, and `P&I`. They had two causes.
Text was parted into words first and each word folded afterwards, so every rule about a gap had its own list of spellings. And a text
knew the pieces of an identifier, while a query knew only the whole.

## Normalising

`text/keyword/normal.go` applies NFKC, from `golang.org/x/text`, to the whole text before anything parts it, and keeps a list of its edits so that
matches are marked as they were written. It replaced five lists of dashes, apostrophes, spaces, digits and invisible characters. Package
`words` is untouched, so stored vectors and fingerprints are too.

NFKC alone would have made new faults, which is why some characters are excepted:

| NFKC gives | so |
| --- | --- |
| "subsidence1" for a footnote, "AcmeTM" | superscripts stay as they are |
| "11⁄2" for 1½, "No7" for №7 | a symbol that becomes letters or digits is set apart |
| a plain space in "1 250" | between digits it stays a no-break space |
| the amount 100,200 for the Chinese list "100，200" | that place is a *seam* |

Removing a zero-width space or non-joiner has the same danger: the first half of a Persian compound was found before, and would no longer be.
A seam is read both ways, by the second reading that chunks already had. My first version let that reading displace the one that a query
uses, for a word that also had a superscript. `TestAnyTextFindsItself` caught it twice.

## Identifiers

`fitOf` says whether a piece of a chain is whole, partial or absent. A text is indexed under the first two. A query asks for its chain, and for
the whole pieces that are left without a label or an ending.

| how to rank a partial match | |
| --- | --- |
| A second term for each identifier | A claim's number would need samples, which a lone term doesn't. Not built |
| One of the posting's seven steps of counts | Cranfield fell from 0.3914 to 0.3889, or to 0.3908 with other steps |
| One of the sixteen postings | **Chosen.** Giving up "ten times or more" scored 0.3906, and "the title and about eight times" 0.3917. That difference is luck |

A query's label is dropped with care, since a wrong claim is worse than none. `MOTOR/2026/7` must not find `HOME/2026/7`, nor `POL-2026-MOTOR`
find `POL-2026-HOME`. My first rule took any word of three letters for a label, and so `LKM-A1` found every "A1".

## Held by

`TestWhateverIsCopiedFromAChunkFindsIt` puts 40 kinds of item in 16 surroundings and 8 encodings. Its twin copies stretches of the 8,134 real
clauses. On a running cluster, 3,918 stretches of the three sample sets, plain and quoted, each found their chunk.

Two tests said that an identifier with a suffix is not found: a case of `TestWhatDoesNotMatch`, and `TestAnIdentifierOfAnyLengthIsFoundInANameOrALink`.
The second now requires it to rank below the whole one, as `TestAWholeIdentifierRanksAboveEveryPartOfOne` does. Addresses must still be missed.

## Cost

| | 0.2.0 | now |
| --- | --: | --: |
| Postings of the typed workload, bytes a row | 603 | 610 |
| Postings of real clauses, bytes a row | 275 | 275 |
| Instructions to read a clause, by cachegrind | 21,100 | 23,400 |

Reading took 26,200 at first. One store for a word's ties, one loop over the words and a wider scan for ASCII gave that back.

Still missed: a part of an amount (`250` in "1,250"), a short piece that would mean something else (`4.2` in "1.4.2"), and over eight parts from the
middle of a longer chain.

## A second look

447 other inputs of the same kinds went to a running cluster, and to 0.2.0. They showed these faults, each now mended by one rule:

| fault | rule |
| --- | --- |
| `R&D` had stopped finding "R and D", and `Q&A` "Q&As" | "and" between two letters is an ampersand, and a plural has its singular's term |
| A pasted `2026-03-01/2027-02-28` or `09:00-17:30` found neither end | A chain whose halves are written alike is a range, as one with a dash is |
| `Policy-778812`, `ref/778812` and `s.512(f)` found nothing | Length can't tell these from `HP-778812`, so a short list of words are labels before any mark |
| A number missed itself with `R1` or `v2` run on | After three digits, a suffix may have three letters and two digits |
| `6 ”pipe or 8 ”drain` and `Home » Claims » Flood` had a required phrase | A mark opens a phrase only where it could in print |

These were left:

- `Email.ines@harbour.example` and `ines@harbour.example` don't find each other. Both are valid addresses, and a wrong person is worse than none.
- ASCII's control characters part words, as they did. `U.S.` and `US` don't find each other.
- A word that runs into a code with no mark, as in "RefCLM-2026-031177", hides it.

## What 0.2.0 found, and this had lost

**A seam in a query.** A query with a zero-width space or non-joiner was one word, and missed a text with a real space there. Persian is written in
all three ways.

| option | |
| --- | --- |
| Leave it, since "sub" would answer "sub(zero-width space)rogation" | The first choice. But a miss is worse than a weak result |
| Index each two adjacent words as one as well | It would about double the postings of every text. Not built |
| **Read the query both ways, and give the halves half the weight** | Chosen. A phrase matches in either reading, and requires only the terms of both |

A seam between two digits doesn't part a query, since the pieces would be other numbers. A word joiner is now a seam too. A word with several seams is read
with all of them or none. `x/y` asks for its letters as halves, but only in small letters, so `I/O` still doesn't find "O".

**`&amp;`.** I first meant the second reading to drop the "amp". But a phrase changes readings only at a word that differs, and "P" doesn't. So the first reading
drops it. Replacing it while normalising would have cost every ASCII text another scan.

Reading 2,002 ASCII clauses 30 times took 1,233 million instructions before, and 1,232 million after. nDCG@10 is as it was: 0.3917, 0.851 and 0.730.

`requireCopyFinds` required a chunk to have every term of a query. It now excepts the halves of a query that has a seam, which
`TestASeamInAQueryOrATextMatchesASpaceOrNothing` holds instead.
