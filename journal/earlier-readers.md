# Why the earlier releases' readers stay

**The problem.** The importer reads each PDF, Word and HTML file three times: as today, and as 0.1.1 and 0.1.2 did. Text that was retracted then is erased, and is
known only by marks of its wording then. The plan was to delete those readers, and rely on [the doubt about earlier marks](doubt-about-earlier-marks.md), which holds
back all new text of such a document.

**The trial.** Release 0.1.1 imported `e2e/testdata/reread/files`, and retracted every chunk with the word SECRET, which it had served 19 times. The cluster was
then upgraded, and imported the same files. The table counts how often the word was served afterwards. Every import exited with 0.

| history | with the readers | without | without, after `--end-doubt` |
| --- | --- | --- | --- |
| straight from 0.1.1 | 0 | 0 | 10 |
| the same, and the garbled page is renamed | 0 | 1 | 10 |
| by way of 0.2.0, with one import there | 0 | 8 | 8 |

With the readers, `--end-doubt` served none in any of them.

**The wrong guess** was that old marks are still known to be old. An import under 0.2.0 ends their doubt by making today's marks of the *earlier* wording. After
that no record says that its wording is old, so nothing is doubted, and the text is served.

| option | verdict |
| --- | --- |
| Delete the readers, and rely on the doubt as it is | Leaks, as above |
| A migration that puts every mark of 0.2.0 in doubt too | Not built. Every document that has ever had a retraction would hold back its new text until an operator ends the doubt. Ending it then serves the reworded text, as in the first row. A renamed file that shares no word with its earlier reading gets no doubt at all, as in the second |
| Move the readers to `migrate` | Not built. They use the parsers' private trees and styles, and 0.1.2's is today's reader with a switch |
| Keep them | Chosen |

They can go once an import also marks today's wording of each chunk that it holds back for this reason, and a release requires that import before the next upgrade.
Even then, a file that was away during that import would be unknown when it came back.

## The rest

The two searches of the history for what 0.1.1 lost are in `migrate`, and share one scan. They can't be deleted while 0.1.1's data must open: one finds retractions
that no record shows. The code that replays old log entries is made of methods of each state machine's private writer, and calls most of it. Moving it would export
both machines' insides, and they would have to call up into `migrate`. It stays in files of its own, which `migrate/doc.go` lists.
