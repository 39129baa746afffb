# A quick replica beside slow disks blocked every election

**Found by** a model, with a script on release 0.4.0.

**How it showed.** With two disks at 1.5 s a sync and the third quick, the store never had a leader. With all three slow it worked.

**Cause.** A replica's ticks grew only with its own disk. So the quick one's lease, and each of its campaigns, ended within one sync of its peers.

**Fix.** Ticks go by the slowest disk of the quickest majority that has the replica. One without a leader asks its peers, and a peer whose disk is very slow answers with its latest probe, since the question times out after a second. I rejected taking that timeout for a slow disk: it would have delayed the election after every partition.

**Test.** `TestAStoreWhoseDisksAreVerySlowSavesWrites`, with the leader's disk quick.
