# A copy of an old feed lifted an expiry

- **Found by** the check of imports, which a model ran.
- **It showed** when a file that said `never_expires` was imported again, after a later one had expired the document.
- **Cause.** Its first import changed nothing, so nobody recorded that its source had said never.
- **Fix.** A load that makes no version notes who stands behind the expiry.
- **Test.** `TestNeverExpiresIsRememberedOfAnUnchangedDocument`.
- **Cost.** None.
