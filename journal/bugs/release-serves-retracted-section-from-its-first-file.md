# `release` served a retracted section from its first file

- **Found by.** An independent check of `release`, which a model ran.
- **Showed as.** A section was cut out into a file, which was retracted. The version store lost both writes, and served the first file whole.
- **Cause.** Only the moves of whole files were followed backwards.
- **Fix.** Every lost link is, unless the retraction spared its giver. Parts that have left such a file during the hold are followed too.
  That first retracted a renamed file whose old name a similar one had taken, so a file that only a name leads to is withdrawn instead.
- **Test.** `TestALostRetractionReachesTheFileThatItsSectionCameFrom`.
- **Cost.** The giver is retracted whole, and listed, unless it was put again before `release`. So are the files that took parts of it during the hold, unless the retraction was repeated on the same text.
  A trace doesn't tell a cut from a copy, so the original of a linked copy is retracted too.
