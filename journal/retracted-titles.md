# Titles that repeat retracted text

At c850a07 a retraction took out a chunk and left the title, which the importer takes from the first heading. The
`retracted-title` script found the clause by phrase, and `GetDocument` gave it. The title is also indexed with every chunk, so it
counted in scores and in words' weights, and it stayed on disk and in backups.

## Who decides, and when

None of these was timed. They were weighed by what they do to stored data.

| option | for | against |
| --- | --- | --- |
| Any retracted chunk withholds the title | No state, and no comparison | Every document with one corrected clause loses its title, and it says nothing about later versions |
| At each put, note which chunks the title comes from | A retraction needs no text, and the answer never changes back | Folds all text at every put, for the few documents that are ever retracted. Stored data has no note, so it needs the next option too |
| Withhold until a gateway has compared the title with the retracted text | One rule for old and new data. The text is being read for its marks anyway | A title can come back, so shards and searches must follow both ways |

The third was chosen (9a81937). The check is in the same write as the retraction whenever the marks are, so an innocent title is
withheld only while a shard is slow.

The rule is generous: about four words in a row are enough. A title that a served chunk has is always cleared. Without that exception the
commonest correction, a new paragraph under the same heading, would have lost its title for good while the heading was served beside it.

My first rule let `reinstate` lift the title. But the store demands `reinstate` of every put after a retraction, so each correction
would have brought the title back. It now lifts a title only with the retracted text, or when the store didn't ask for it.

A correction may land while the retraction is still a debt. At first its title was dropped for that version and forgotten for the next, which lost
innocent titles and let retracted ones back. It is now stored and withheld, and whoever pays the debt also marks the old title.

## Scores

Masking the title's bit in the postings would tie this to their format, and would leave its words on disk. So the document is indexed again, as new
rows. A reserved metadata term tells which kind of rows a slot has, so no segment's format changed.

A shard that is behind still matches the title. The gateway can't mend its samples, which have no text. It drops that document, waits up
to 2 s for the shard and asks again. I expected a stale shard's scores to be right once the document was dropped. They were 0.38 for 0.42:
dropping it also takes its chunks out of the other samples. So that answer is `partial`.

## Erasing

One seal covers the title and the metadata, and index nodes can't seal. Leaving the metadata unsealed would let a shard forge it. A second
seal in each blob would do nothing for stored content. Staging the content again under a new id would change what the trail and page tokens
name. So the check carries the 8-byte seal of the label without its title, and a sweep rewrites the blob with it.

## Metadata

The independent check then found the retracted chunk in a metadata value. The title's rule doesn't suit values: four shared words would
cost a claim its claimant's name, and withholding them all until the check would give wrong answers to filters. So a value is withheld if the
marks find it, and the record lists those values. The first version (bb5c14b) told no shard, so an excluding filter confirmed a guess, and it served the value until the marks came.
It now goes as a title does: the shard indexes the document again without the values, and one erasure with one seal covers both.

| until the marks come | verdict |
| --- | --- |
| Withhold every value | Not built. After a large retraction, filters by tenant or status would miss documents for seconds |
| Have each search fetch the document and check it | Not built. It adds reads exactly when the shards are slow |
| Withhold the values that could be a sentence: three words or more | Chosen. Their documents pass no clause on that key, so no filter is answered wrongly |

A put with `reinstate` into a document of over 32 retractions reads its marks only if it has such a value, one that was withheld, or a title that
neither its chunks nor its id have. Reading 48,000 marks takes 220 ms. Until the title counted, such a put could serve any retracted sentence as its title. Withholding the title
until the background check was not built: that check reads the same marks, each such put would be indexed twice, and an innocent title would go missing long after any retraction.

## What the tests missed

A fault run of 100 s crashed `picket backup` seven times, on a wholly retracted document with a withheld title and so no content (fcbed97).
Restoring a real backup of c850a07 showed a corrected document's old title again: a restore cleared the revision that said it had a past.

## What it costs

- Where c850a07 has erased a retracted chunk, a title that no served chunk has can't be cleared. Marks leave out headings and fragments, so
  they prove nothing. At first that title was erased too, and a backup left out every title that was unchecked. A review called both what they were,
  a loss of saved data. Such a title is now *doubted*: withheld, in later versions too, but stored and backed up. So a backup that catches a
  retraction before its check can hold a retracted heading, though no cluster serves it.
- A file is shown under its name, as an import already named it (2af54a9). That name is not searched until the next import stores it.
- In the typed workload, 112 of 5,000 titles share four words with their last chunk, such as the claimant's name. The benchmark's model didn't
  expect them to be withheld in the next version too, and reported a wrong title. Sparing the words that a served chunk also has left 98, so that was dropped.

## A false alarm after an upgrade

The first full-size run after upgrading from c850a07 reported three answers with "wrong text, title, metadata or context", and the next five runs none. I made the check tell a withheld title
from a wrong one, and repeated the upgrade with 300,000 chunks: 27 violations, and all 20 that were printed were withheld titles. They were doubted ones, as the changelog says.
The benchmark's reset put each document once, where lifting a doubt takes two puts. With two puts (bb5c14b) the same upgrade gave none.
That changed the questions of a test of the model, which are seeded by the revision after the reset, and none then met a wall. `TestPlantedLeaksAreCaught` now searches for a document that the
planted fault shows and a sound system hides, so it needs no luck, and the reset puts twice.

## A false alarm after an overload

The same message had appeared three times without an upgrade, each in a run that followed an overloaded one. Overloading 100,000 chunks on four cores didn't repeat it in five tries.
Pausing the index over a storm of retractions, and for most of the next run's reset, did in one of two: 29 titles "withheld without cause". The first run had left debts, so the reset's puts
left their titles unchecked, and a gateway tries an old debt only every 10 s. The product did as documented, and the model knew of no retraction in its own run.
I can't show that the three were this, since the message didn't yet tell a withheld title from a wrong one. The reset now waits up to 30 s for the titles, and three such runs gave none.

The model has its own plain statement of when a title repeats a chunk. It agreed with the product on 50,000 typed documents, once it also counted a short sentence that the title has, which the manual had left out.
