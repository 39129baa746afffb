# A catch-up dated a hold's release by the operator's clock

- **Found by** an independent check of the fixes for nodes that half fail, which a model ran.
- **It showed** with that clock a day slow. The kept copy was dated a day back, and so was due before `keep_superseded` had passed.
- **Cause.** Only gateways asked a majority for the time. `picket release` dated the copies that it recovers in the same way.
- **Fix.** Both take the median of the version store's clocks.
- **Test.** `TestACatchUpDatesAReleaseByTheClustersClocks`.
- **Cost.** One more poll of that store, which waits a second for a silent replica.
