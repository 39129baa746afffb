# An export that was loaded again hid a scan after OCR

- **Found by** an independent check of files without text, which a model ran.
- **It showed** when Picket's own export was loaded unchanged. A file that had no text then stayed hidden when it got some.
- **Cause.** The export listed the walls-only parent that `--folders` gives such a file. Loaded, that was [a feed's word](walls-only-file-opens-when-it-gains-text.md). No release had it.
- **Fix.** The export leaves out a file's walls-only parent if only `--folders` has it, and nobody has closed it.
- **Test.** `TestAnExportThatIsLoadedAgainClosesNoFile`.
- **Cost.** At first that [dropped a wall after a catch-up](export-after-catch-up-drops-folders-wall.md). `export --source folders` lists all such rows.
