# The caps of the importer

This describes the importer of 0.2.0. [Four exact rules](traces.md) have replaced its guesses.

The verdicts come from reading the code, and the tests that are named.

| cap | verdict |
| --- | --- |
| `storedPassages`, a sample of 24 sentences | Closed for planning: before sentences are matched, all are read from the disk or the cluster (`readSentences`). The version store still compares samples when a name is reused, so one shared sentence may be missed. See [the twin](asking-before-erasing.md) |
| 1,024 sentences of a document with retractions | Gone. A record has them all. One that 0.1.2 wrote is known as a sample, and its served text is read |
| No whole sketch once withdrawn or retracted | Closed: a deletion records all sentences as a cut, and a retraction stores them. It still opens, unsaid, for a small part of a file that an earlier release withdrew, whose text is erased |
| `sketchTimeout` | Loud. The import asks again while any document is read. It then fails and only closes access, or names the documents if none can have lost text |
| `MaxMovedFrom` givers of one file | Loud. It is 10,000. Past it only those with retractions or expiries are named, and past that the import fails. Walls and holds go by links, which have no bound |
| `MaxMovedFrom` other places | Gone. Several withdrawals are sent, and the store joins them |
| `MaxTransferred` | Gone. A transfer has all of its sentences. Cuts before the last are kept up to 4,096 sentences, with a warning |
| `boilerplateDocuments`, 2 | Opens, by choice and unsaid: a sentence that stays in two unrelated files takes no wall along. Several givers no longer stop a link. The manual lists it |
| `unrelatedFiles`, 4 | Loud. The import names the files (`Templated`) |
| `manyFiles`, 16 | Loud where 16 lose and 16 gain a sentence. Opens, by choice and unsaid, where it stays in 16: closing would spread each wall through a template. The manual lists it |
| `severalSentences`; halves and thirds | Closed for text that leaves: one sentence carries walls, level, expiry, holds and its retractions. They still decide what a copy gets, whether a whole retraction follows, and whether short phrases count across nights. The manual has the table |
| `alike`, `faintlyAlike` | Closed by sentences: below them, any sentence that moves makes a link. A file that is renamed and keeps no sentence is unrelated, as the manual says |
| `mostPerBand`, 64 | The same. Exact copies and namesakes don't go through bands |
| `rivals`, `margin` | A move that is missed is left to its sentences, and to the limits above. A false one is a guess, which only closes and is listed |
| A namesake needs no likeness | Closes. It is a listed guess, and needs a name that tells |
| Folders pair only if left empty | Gone. A new folder that takes most files is paired, and whatever leaves a folder keeps its walls |
| Only this import's scopes are gone | Gone. `findLeftBehind` withdraws the deleted files of a folder that is imported under a new name |
| Roots of other hosts | Closes, and is listed. Nothing can tell a copy from a move, so it counts as a move, unless a file of this host has the text too |
| `mostlyAlike`, `fewFiles` | Loud, and kept |
| `markSize`, 64 KiB at each end of a file without text | Two files that differ only between the ends count as one, which can give a new file the restrictions and folder of one that has gone |
