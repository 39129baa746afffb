# A walls-only file opened when it gained text

- **Found by** an independent check of files without text, which a model ran.
- **It showed** when a person or a feed gave an empty file `parent_walls`. The import of its first text made the parent grant.
- **Cause.** The mirrored parent was walls-only already, so their row ended no grant and set no pin.
- **Fix.** Such a row sets the pin that it would on a served file. And `--folders` is held back by any walls-only parent that another source has, even one older than the file.
- **Test.** `TestFoldersNeverEndAnothersWallsOnlyParent`.
- **Cost.** A parent that a catch-up brings, and that `--folders` shared with a person or a feed, grants only when they repeat it, or it is lifted.
