# A late put revived a row that its feed had dropped again

**Found by** a model, with a script, while testing the first fixes of 0.4.1.

**How it showed.** A put was abandoned in a proxy. The feed then said again that the claim had no text, or sent an export that lacked it. The put arrived, and the claim was served.

**Cause.** A row that withdrew nothing closed nothing. And an export names a lacked id only until its withdrawal is settled.

**Fix.** Such a row confirms its id. An export closes its source as a whole, as an import does its root, and a put that would serve an id which that source lacks opens it.

**Test.** `TestALatePutUndoesNoLaterWordOfAFeed`.
