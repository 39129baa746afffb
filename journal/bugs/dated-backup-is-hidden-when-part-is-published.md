# A dated backup is hidden when part of the draft is published

Under [the four rules](../traces.md) the file is still closed, but listed, and one release serves it for good. `TestAnInnocentFileIsListedAndServedForGoodAfterOneRelease` replaces the script. The rest describes the importer of 0.2.0.

- **Found by** an independent check of old editions, which a model ran.
- **It showed** when legal copied a draft with its date, and moved a paragraph to an open page, both between two imports.
- **Cause.** The copy is an old edition that has moved text, so it gets no reader that the text's new home lacks.
- **Picket can't tell.** Swap the folders' names, and this is a secret that moves to legal while a dated backup stays in the open folder. Each folder has a reader that the other lacks. Texts, dates and records are the same, and `TestOldEditionsAreClosedAndNoOthers` needs that one closed.
- **Why likeness could not mend it.** So it closes, and `picket lift` of its parent row opens it. The script `dated-backup-is-hidden-when-part-is-published` shows it.
