# A test's pile of puts was too small by chance

**Found by** CI, once, in a test of release 0.4.0 that had passed there many times.

**How it showed.** `TestOnlyNewBatchesAreRefusedBehindAPileOfThem` waited 90 s for a refusal that never came. With twelve copies at once it failed 9 times in 48.

**Cause.** The test was wrong, and the product right. A key may have as many bytes under way as its learnt rate gets through in the lead. The test's first batch, of 24 KB, taught a rate
that depended on when the regulator's next 50 ms step came. Over about 1.6 MB a second, too little of the 36 MB pile had to wait for anything to be refused. Probes that overtook the pile raised it further.

**Fix.** Only a batch of about 1 KB ends before the pile, which can't teach much more than the least rate. The probes are stuck like the pile, and teach nothing. The assertions are the same.

**Test.** The same one: 80 runs of 80, ten at once.

**Elsewhere.** A model read the other tests for the like. The shard's tests of disk room waited 20 s for a merge, at a low priority beside all of CI. They now wait a minute, as its other tests do. They hadn't failed.
