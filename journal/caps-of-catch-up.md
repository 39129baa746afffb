# The caps of catch-up

| cap | verdict |
| --- | --- |
| Three passes over the survivor's links | Gone. Passes go on until one changes nothing, at most one for each link. `TestAWallComesDownAChainOfAnyLength` |
| The store's history is gone | It opened: nothing that was closed here was repeated under the old cluster's new names. Now every fact and pin that differs is (`TestRestrictionsFollowTheOldClustersRenamesOnceTheHistoryIsGone`). What has left a folder here still gets its old link again as walls-only, which closes |
| A store's number of replicas is unknown | Only 0.1.0's disks without their `cluster.json`. Fewer than three now give exit 1. `TestTwoReplicasOfAnUnknownNumberAreNoMajority` |
| Kept versions numbered above `VersionsUsed` | They come from an earlier restore, and are not read from its disks. A held one is named on every run, with exit 1. `TestAHeldVersionThatIsNumberedAmongOursIsNamed` |
| A copy that the store ignored | Every wanted copy is listed, and checked against the store |
| `batchRecords` | Writes of records are also bounded by bytes. `TestACatchUpsRecordsAreWrittenByTheirBytes` |
| `mostReplaced` in a merged history | The import's own bound, unchanged. Past it a folder's files are told by their dates alone |
| Shortened lists | Catch-up names everything |
| `erasedPingTimeout`, `erasedTimeout`, `attempts`, `pinLife`, `debtPatience` | Loud: the command warns or fails |
