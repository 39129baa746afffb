# A retraction missed a split whose record 0.1.2 had overwritten

- **Found by:** An independent check of upgrades, which a model ran.
- **It showed:** Half of a renamed file went into another, and a second file later went between the same two names. After the upgrade,
  retracting the first file's old id left that half in service.
- **Cause.** Release 0.1.2 kept one record of a move for two ids.
- **Fix.** Its transfer between them still has both files' sentences. If the giver's latest version doesn't account for them, its earlier files are
  linked too. Where several may have given them, the retraction is refused until each such document is named in `--also` or `--spare`.
- **Test.** `TestAnActReachesThePartsThatRelease012Recorded`, `TestARetractionFollowsASplitWhoseRecordRelease012Overwrote`,
  `TestARetractionAsksWhereRelease012DidNotSayWhichFileGaveAPart` and `TestARetractionAsksAboutADoubtedPart`.
- **Cost.** That question. With `--also`, the document loses the chunks that any file gave it from that name.
