# During an upgrade, searches dropped chunks with a glued label

- **Found by:** An independent check of the core, run by a model.
- **It showed:** From a gateway's upgrade until the postings were made again, a search dropped a chunk with `RefCLM-2026-004417` or `Email.ana@larkmoor.example`, and was `partial`. The quoted address found nothing, and a count with an exclusion was too low.
- **Cause.** [A fix](words-miss-what-runs-together.md) cut such labels off whatever the postings' format, so a gateway's score differed from its shard's.
- **Fix.** `Reader.KeepLabels` reads as postings 8 do. An index node reads so until the upgrade is final, and a gateway accepts a score or a match by either reading. A query is always read so, and thus requires no term that postings 8 lack.
- **Test.** `TestAChunkWithAGluedLabelIsFoundInPostingsOfEitherFormat` and `TestOnlyCurrentPostingsCutALabelFromItsCode`. The finder's wider comparison of a rolling upgrade showed that my first form left out the rows that a shard reads from their text.
- **Cost.** The query `Email.ana@larkmoor.example` doesn't find a bare "ana@larkmoor.example", as in 0.3.0. The reverse is still found. A winner whose score isn't confirmed is read once more.
