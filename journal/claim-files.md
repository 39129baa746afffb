# Reading a claims share

**Problem.** Of a generated share's 186 documents, 60 were served. The rest were e-mails, workbooks, slides and scans. Every night also parsed each scan, and
each PDF with a warning, again, and one scan made every night exit with 1.

## The readers

`source.Reader.Read` takes a name and bytes, so that attachments, a converter's output and a later connector all go through it.

| format | chosen | why, and what else was weighed |
| --- | --- | --- |
| EML | `emersion/go-message` | `enmime` forgives more, but brought a table writer, an HTML-to-text converter and a guesser of character sets into `go.mod`, and builds the whole tree before a depth can be bounded. It was not timed |
| MSG | `mscfb`, and 200 lines for the body | Outlook mostly keeps HTML only inside compressed RTF. Its plain form has no marks of what the HTML hides, so that couldn't stand in |
| XLSX | `excelize` for values as they are shown, after a pass of our own over each sheet | Its streaming rows have no styles, columns or merges, and it takes damaged XML for the end of the sheet. The XML is thus parsed twice |
| PPTX | the Word reader's tree | |

The public test files of four other projects (103 EML, 29 MSG, 65 PPTX, 109 XLSX) and respelt variants of our samples crashed nothing, and found four faults:

- A boundary with a bare `=` made a sound message "damaged". Quotes are now added where a header doesn't parse.
- RTF's bytes are in their font's character set, and not the file's. A Chinese table came out as Latin letters.
- `s=""` on a cell made `excelize` drop it without an error, and a workbook came out empty. It is now refused by name.
- With bare carriage returns, all headers were one, so **Bcc was served** as part of the sender. Line ends are now made alike first.

Eight of the messages are still refused: five lack their last boundary, and three have a line among the headers that is none. A message that is cut short may end within a sentence, so it counts as damaged.

Time and allocations are linear. `BenchmarkFormats` on one busy core, at 1, 10 and 100 times the usual size:

| | ms | MB allocated |
| --- | --- | --- |
| plain e-mail | 0.5, 4.8, 51 | 0.3, 2.5, 34 |
| HTML e-mail | 2.6, 21, 316 | 0.9, 7.5, 91 |
| attached MSG files, each with a workbook | 4.4, 41, 404 | 0.8, 8.4, 84 |
| XLSX | 105, 915, 10,200 | 26, 269, 2,750 |
| PPTX | 12, 113, 1,120 | 2.8, 25, 258 |

Workbooks are slowest, at 12 µs and 75 allocations a cell. One pass with a leaner XML scanner should be several times faster, but number formats would have to be ours. A page of PDF takes 140 ms, so they were left.

**Headings.** A row is a line, as in every other table. Repeating a sheet's headings in each chunk, or in each cell, would make the retraction of one row hold back all of them. They go with later chunks as metadata.

## Parsing nothing twice

Remembering only a file's status would not have covered network shares, renames, or files with retracted text, which each import must send. So each outcome, failures included, is kept under a hash of the bytes.
But the cache had held no text, and a purge doesn't reach it. An entry is therefore encrypted with a key that comes from the file's bytes, and gives its text only to somebody who has the file.
It costs a disk block or more for each file: 17 MB for 2,000 small messages and two builds. Parsed entries go with the build; conversions stay for good, and nothing evicts those of deleted files.

A note in the cache has each file's warnings or failure. A failure makes one import exit with 1, and later ones warn. Never failing would hide a new bad file; keeping that state in the cluster's register
would have served jobs without a cache, but has no entry for a damaged file with a document. Those fail every night on purpose, since they serve old text.

## Threads

The guess was that rule 2 would do. It held back a retracted sentence in every quotation, but each reply then counted as a file with that retraction, and gave it to all later ones.

| replies that quote a retracted sentence | before | now |
| --- | --- | --- |
| 5 | 5 questions, with 35 entries | 1 question |
| 17 | the last waits unloaded, and the import fails | 1 |
| 19, wrapped anew at four widths | not run | at most 5 |

A file now gives nothing if it has never been edited, and all its retracted traces are those of files that gave to it and also give to the newcomer (`tree/relays.go`). Folding the questions only in the listing would not have ended the waiting.
What is given up: if a person has retracted that same sentence in the relay too, one release opens it in the newcomer, where it took two. A line that begins with a figure has a trace of its own, which is why rewrapping adds questions.

Sender, recipients, date and subject are one sentence. As four lines they would be traces that all of a person's mail shares, and a deleted message with a wall would have lost them.

## A bug on the way

The loader told files from a feed's lines by counting from the end, with a list from which damaged files had been dropped. So beside a damaged file, the first new one was loaded as a feed's document, and no import withdrew it when it was deleted.

## Bytes don't bound a tree

A workbook of 160 KB, with 20 million empty shared strings, was within the limit on unpacked size and took 5.4 GB and 43 s. The parts that the library reads whole may now have 4 million tags, as a Word file's part may.
