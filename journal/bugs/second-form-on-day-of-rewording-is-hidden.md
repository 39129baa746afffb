# The second form on the day of a rewording is hidden

Mended by [the four rules](../traces.md), under which its script passed unchanged. The rest describes the importer of 0.2.0.

- **Found by** an independent check of old editions, which a model ran.
- **It showed** when two letters were made from a template on the day that it was reworded, and their folders were imported in turn.
- **Cause.** The old sentence counts as moved to the first letter, so the second is an old edition (`areForms`).
- **Why likeness could not mend it.** These are the very steps of [a redaction beside an annotated copy](old-edition-beside-annotated-copy-passes-for-form.md):
  a file loses a sentence, one copy keeps it with a note, and another turns up with a line of its own. Only the sentence's meaning differs.
- **Tried.** Letting a file pass for a form if it dates from after the root's first import. That serves the letter, but also the redacted advice in a recent edition.
- **Way out.** Import all folders in one command, or use `picket lift`.
