# `release` gave up the copy of a held document's latest version

- **Found by.** An independent check of `release`, which a model ran.
- **Showed as.** The version store went back past the end of a hold. The hold was back, its copy was listed as lost though the document still had the text, and the next put erased that.
- **Cause.** `release` never looked at the document that a lost copy was made from.
- **Fix.** It stores the copy again from the document's content. If that is gone too and the version is still the latest, it waits for a put of it, as it already did when no store had gone back.
- **Test.** `TestReleaseCopiesAHeldVersionAgain`.
- **Cost.** If a later version is put instead, `release` must be run again to give the copy up, and says so.
