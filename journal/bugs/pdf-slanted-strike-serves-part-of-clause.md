# A slanting line struck out only part of a clause

**Found** by an independent check of clients and connectors, run by a model. The letters at its ends were served, cut within words.

**Cause.** Each letter was judged alone, by the height at which the line passed it.

**Fix.** A word that such a line passes near is doubtful, and takes its sentence.

**Test.** Two cases of `TestPDFDoubtsWordsThatAnyKindOfLineCrosses`.
