# catch-up-drops-correction-of-earlier-retraction

- **Found by** an independent check of catch-up, which a model ran.
- **It showed** as a correction that stayed retracted though every disk survived, if the backup had the retraction.
- **Cause.** Merging carries the backup's retraction to the later version, and only withdrawn records were recovered.
- **Fix.** Such a record is recovered on the same terms. It counts as marked, so that no gateway takes the correction for retracted text.
- **Test.** `TestACatchUpAfterWritesRecoversTheVersionsThatTheyDontBearOn`.
- **Cost.** None.
