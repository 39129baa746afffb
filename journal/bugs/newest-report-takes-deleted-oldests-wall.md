# The newest report takes the wall of the oldest

Under [the four rules](../traces.md) the file is still closed, but listed, and one release serves it for good. `TestAnInnocentFileIsListedAndServedForGoodAfterOneRelease` replaces the script. The rest describes the importer of 0.2.0.

- **Found by** an independent check of the importer, which a model ran.
- **It showed** when a walled report was deleted on the night that the next came, and they differed only in figures and date.
- **Cause.** It looks just like [a draft with a new date](oldest-dated-draft-redated-sheds-wall.md), so `takesPlace` closes it.
- **Why likeness could not mend it.** Serving it would serve that draft too. An import between the deletion and the new report avoids it.
