# going-back-sheds-walls-of-folders-and-scans

Open. Found by the independent check of what `picket release` does after a loss, which a model ran.

When the permission store loses the rename of a walled folder, or of a walled file without text, the new name has no wall.
`repeatMoves` reads only links between documents, and such moves leave none. No fix was tried: they would have to be recorded in the
version store. docs/stores.md tells the operator to give those walls again.
