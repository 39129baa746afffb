# The console says "Granted" for a grant that gives nothing

**Mended:** see [what the console says](console-says-what-it-did.md). Found by an independent check of the console, run by a model.

**How it shows.** The console says "Granted" for a grant whose end has passed and stays, so that it gives nothing.

**Cause.** It goes by whether the row changed. A write's answer doesn't say that an end has stayed.

**Not tried.** The answer needs a field for that, which `picket grant` lacks too.

**Script.** `faults/writes/console-says-granted-past-its-end.py`.
