# A move declared after a retraction left the old id served

Found by an independent check of loads, run by a model.

**How it showed.** The new id was retracted, a later line named its old id, and that went on serving the text.

**Cause.** Old ids were sought only at a retraction, and for late lines of their own.

**Fix.** A new move to an id that has retracted text withdraws its old ids, and lists them.

**Test.** `TestAMoveThatIsDeclaredAfterARetractionWithdrawsTheOldID`.

The first try listed nothing in a cluster that had never had a question, since the store then skipped its accounts.
