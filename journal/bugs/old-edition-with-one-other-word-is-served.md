# An old edition with one other word is served

- **Found by** an independent check of old editions, which a model ran.
- **It showed** when the closed full copy of a redacted file had an added notice.
- **Cause.** Any word of its own made the edition a filled form.
- **Fix.** That of [the annotated copy](old-edition-beside-annotated-copy-passes-for-form.md). And a file that only replaces sentences is no form if it dates from before the root's first import (`wouldHaveBeenSeen`).
- **Tests.** `TestAnOldEditionBesideAnAnnotatedFullCopyIsNoForm` and `TestAFormFromAnOlderTemplateIsNoOldEditionOfIt`.
- **Cost.** A form of that age is closed, if it comes late and a closed form still has the placeholder that it replaced.
