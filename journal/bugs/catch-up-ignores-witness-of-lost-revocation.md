# catch-up-ignores-witness-of-lost-revocation

- **Found by** an independent check of catch-up, which a model ran.
- **It showed** as "known to its end" and exit 0, for a disk of an only replica from before a revocation that a gateway's file knew of.
- **Cause.** Witness files were not read, and nothing on a disk shows that it is an older copy.
- **Fix.** Every witness file under the named paths is compared, by history, term and revision, with the backup, the survivors and earlier runs. One that is ahead
  gives exit 1 and the time from which to repeat restrictions, and those disks no longer count as a majority. A first try used `feed.Judge` alone, which takes
  a later write of the same term to be on its way.
- **Test.** `TestCatchUpSaysThatAWitnessHasSeenMoreThanTheDisks`, `TestASurvivorIsOutrunOnlyByAWriteOfItsStoreThatItLacks`.
- **Cost.** A witness file that can't be read gives exit 1 too. A witness holds only a number, so the operator must still repeat the lost write.
