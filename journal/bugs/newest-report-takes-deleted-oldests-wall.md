# The newest report takes the wall of the oldest

- **Found by** an independent check of the importer, which a model ran.
- **It showed** when a walled report was deleted on the night that the next came, and they differed only in figures and date.
- **Cause.** It looks just like [a draft with a new date](oldest-dated-draft-redated-sheds-wall.md), so `takesPlace` closes it.
- **Open.** Serving it would serve that draft too. An import between the deletion and the new report avoids it.
