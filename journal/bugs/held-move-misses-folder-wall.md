# held-move-misses-folder-wall

- **Found by** the check of imports, which a model ran.
- **How it showed.** A held move missed the walls of a folder that a later row put its new folder in.
- **Cause.** The walls were copied at once, and only for a new request.
- **Fix.** They are copied at the write's end, and whenever the feed asks again, until a person places the object.
- **Test.** `TestAHeldMoveBringsTheWallsThatItsFolderHasOrGets`.
- **Cost.** Lifting only the copied wall lasts until the next load. Moves that 0.1.2 held back aren't followed, since they can't be told from those that a person overruled.
