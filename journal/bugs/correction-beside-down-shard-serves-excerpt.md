# A correction beside a down shard served an excerpt

- **Found by:** An independent check of the core, run by a model.
- **It showed:** A chunk was retracted and its document put again while the shard was down. A value that quoted part of the chunk was then served for good.
- **Cause.** No mark finds an excerpt. Excerpts were taken only from the latest version, and only if that was still served. Paying an older version's debt took none.
- **The same mistake elsewhere.** A version that was withdrawn or retracted whole while in debt left neither its excerpts nor its title to later ones. A new id took only the marks of a debt that its old id had paid.
  And a title that a put had reinstated during the debt was withheld again in the next version.
- **Fix.** Whatever pays a debt takes that version's remembered excerpts, and notes them on the latest version in the same command. The comparison of a version's values includes the excerpts that it remembers.
  The store is unchanged: adding them in `payDebts` would have made replicas of two releases differ.
- **Test.** `TestAnOutageLeavesTheSameLabelsWithheld` runs each history with the outage and without it.
- **Cost.** The excerpts of a version whose chunks were all retracted one by one are now remembered too.
