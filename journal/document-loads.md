# Loads of documents: retracted text, identity and moves

## The problem

At a0ee20a a retraction lived in one version's record, so the next version forgot it and an older file brought the clause
back. A file's id was the last name of the path as typed, and nothing noticed a file that was gone.

## Retracted text

The text is erased soon after its retraction, so something must be remembered in its place.

| option | verdict |
| --- | --- |
| A hash of each chunk, stored at every put | Not built. It costs over a gigabyte at 150M chunks, and misses other chunk boundaries |
| Word shingles | Not built. They would hold back a clause in which one number was corrected, and overlapping ones give the text away |
| Hashes of each folded chunk and sentence, made at the retraction | Chosen. 16 bytes a mark, in retracted documents only |

Sentences are marked because nobody says which one was the reason. So a paragraph that is corrected only in part is held
back until `--reinstate`, which then forgives only the sentences that the new file has.

A retraction waits 100 ms for the text. After that the gateways' housekeeping marks it, which also covers the chunks that
a0ee20a retracted. If the text is gone by then, all new text in that document is held back.

A load is a mode of `PutDocuments`, and no call of its own, so that it gets request ids, bases and confirmed copies for nothing.

## Identity

A second folder called `docs` is refused, and not renamed for the user: the rules that come with it would name `folder:docs`,
and so apply to the first. A moved file gets a new id, since keeping the old one would need a table from paths to ids.

## Moves, and my wrong guesses

A move is inferred from a 48-byte sketch of the text. The property test found three faults in my first version (564759c).

- A file that was renamed and edited was missed if the import covered only its new folder (52 of 300 seeds failed).
- A wholly retracted document wasn't told of edits to its file, so a later rename was missed (124 of 1,500).
- A chain of `moved_to` links broke where a stale tree was restored or an import was interrupted (5 of 800). Every place of a
  file now has its first id.

After that, 800 seeds passed (cba9cf9). With the store's check of what the gateway read taken out, 5 of the 24 that CI runs fail.

The model never renames and rewrites a file between two imports, since nothing on disk could show that to be one file.

## Splits, merges and copies

A review showed that one successor for each vanished file is not enough: retracted text came back when a file was split,
merged, archived with a stamp or copied with a word added, and a move out of a walled folder shed that wall.

| option | verdict |
| --- | --- |
| A lower threshold for the 48-byte sketch | Not built. A tenth of a file and an unrelated file with the same clause score alike |
| Screen every new file against all marks | Not built. The same clause in an unrelated document must be served |
| Store 4-byte hashes of up to 24 sentences, or 1,024 once text is retracted | Chosen. Retracted sentences and boilerplate are no evidence |

Of 58 real policies I imported and retracted every second one, and then added the rest. None was held back.

With splits in the model, the property test found three wrong guesses of mine. Parts that shared a first id took each other's
retractions (3 of 24 seeds). So did parts that inherited the whole file's sketch, and a file with one paragraph left made
any file with that paragraph its copy (together 5 of 150). Reading those logs, I also saw that an old place brought back walls
that had been lifted at a later one. Of 300 seeds none leaks, and one still holds back too much: half of what was left of a
deleted file was a paragraph that a new, unrelated file had too.

A wall on an old id is forwarded and not refused, since a nightly file of walls goes on naming the old id.

Three things stay as they are:

- "No flood damage is covered" is held after "Flood damage is covered" was retracted, and so is a paragraph with one sentence of
  two corrected. Both contain a retracted sentence whole, and nothing says that this sentence wasn't the secret.
- A feed's document under a new id inherits only through `moved_from`. Its writer chose the id, feeds repeat whole texts under
  many ids, and the store has no index of the documents with retractions.
- DuckDB's delta encoding of an unsigned 32-bit number from 2^31 on was refused, and [is now read](bugs/parquet-duckdb-unsigned.md). pyarrow couldn't read my sample either.

## Copying on one night and deleting on the next

A second review split a file on one night and deleted the original on the next. Retracted text was served, and walls were
lost, since only new text was compared, and only with documents that had already lost it.

| option | verdict |
| --- | --- |
| Record each part's origin when it appears | Not built. It needs a new stored field, and misses parts that came with the first import |
| Seek the sentences that a document loses in the stored files of every root | Chosen. A first import loses none, so it does no more work |

A part of a file with retractions now inherits them when it appears. My first version (f5577c6) failed 4 of 160 seeds where
there had been 1, seed 50. In the three that I traced the product was wrong: all of a file but one common clause had been retracted, and
that clause passed for half of the file. Two more of 300 failed, one of them by losing an expiry, because a file that had been
cut down to that clause passed for a part of a deleted one. One clause now counts only in a file that has never changed.

I walled and deleted 57 of the 58 real policies, one an import. One passed its wall to another, a developer agreement with
much of the same text, since nothing records that the two were always separate. With every second one retracted, the other 29
were still added.

The nights can still matter where the evidence is thin. A third of a file relates it to a wholly retracted one only if the
two steps fall together, and so does a single clause in a file that is mostly other text.

## Cost

Five alternating runs of each release against `picket up`'s default cluster. Other work kept the 32 cores' load between 70 and
200, so wall times were noise. These are the mean CPU seconds of the command and all nodes, with the range.

| input | a0ee20a | now |
| --- | --- | --- |
| JSON Lines, 560,000 chunks | 27.8 (24 to 32) | 29.2 (25 to 34) |
| the same again | 11.1 (9 to 14) | 5.2 (4 to 7) |
| 30,000 Markdown files, with `--folders` | 27.1 (22 to 34) | 33.1 (27 to 43) |
| the same again | 12.9 (11 to 16) | 13.5 (12 to 18) |

The first import of a tree is at about the limit of a fifth, and needs timing on a quiet machine. Sketching went from 92 to
143 MB/s (263148f) before the last two runs, which gave 27.3 and 32.4. `picket bench --load-only` saved 2M chunks in 5.2 and
4.1 s at a0ee20a, and 5.3 and 5.6 s now.

After the work on splits (b847350 less its last step), three alternating runs at a load of about 150 gave these CPU seconds.
The command itself now reads Markdown with less work, which pays for the sentences. The rest is spread over all roles.

| first import | a0ee20a | before (d508220) | after |
| --- | --- | --- | --- |
| 30,000 Markdown files, with `--folders` | 16.0 to 17.9 | 22.3 to 25.5 | 22.0 to 22.9 |
| 100,000 JSON Lines documents | 29.7 to 33.0 | 34.9 to 44.4 | 28.6 to 29.8, thanks to other changes to the version store |

A record grows by about 2 bytes for a plain put, 20 for a load and 70 to 170 for a file, and by nothing for each chunk.
