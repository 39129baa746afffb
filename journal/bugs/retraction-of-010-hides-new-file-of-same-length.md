# A retraction of release 0.1.0 hides a new file of the same length

It is now a question, which one release ends.

- **Found by** an independent check of restores and upgrades, which a model ran.
- **It shows** when a file was retracted and deleted under 0.1.0, and its folder later gains an unrelated file with as many
  chunks. The import holds that back, and lists it.
- **Cause.** That release erased all of the text but the number of its chunks, so `suspects` goes by that.
- **Considered.** Passing over files that are dated after the root's first import, or guessing only in that import. The
  retracted file, copied back under another name, has a new date too, and either rule would serve it.
- **Now.** The new file is listed under the erased one, and served for good after one release. The script demanded that it be served at once, which
  would serve the retracted file under another name too. `TestANewFileThatMayBeOneThatRelease010ErasedIsListedAndCanBeReleased` replaces it.
