# A link at the old name hid a move

- **Found by** an independent check of the connectors, which a model ran.
- **It showed** when a walled folder was moved to another share, and was served there without its wall.
- **Cause.** The test for a missing file followed links, which a walk does not.
- **Fix.** A file is gone if it, or a folder below its root, is a link, or if its root leads into another.
- **Test.** `TestALinkAtTheOldNameHidesNoMove`.
- **Cost.** One system call for each folder of a path that is tested.
