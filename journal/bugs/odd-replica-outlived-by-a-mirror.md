# A mirror outlived the odd replica that it came from

- **It showed** as a gateway serving by a grant that no replica had. A replica had come to differ under 0.3.0, and its disk was replaced before any comparison, so nothing told the mirrors.
- **A new binary's start is not enough.** It ignores the saved mirror, but may scan that same replica.
- **Nor is a reload at the upgrade's end,** while the replica may still be there, uncompared. A large store's first comparison waits for a scrub.
- **Rejected:** the record that has every mirror load again. All gateways would refuse reads at once. Loading beside the old mirror needs twice the memory.
- **Fix.** Before it raises the protocol to 8, `upgrade finalize` waits until each store's replicas are found alike, which repairs an odd one. Then each gateway in turn drops its mirror and its file.
- **A rest between gateways.** At first the next dropped its mirror 3 ms after the last had loaded, and 48 ms before that said it was ready, so a balancer could have both out. `finalize` now rests ten times as long as the reload took, up to 30 s.
- **Test.** `TestReplicasCompareThemselvesOnDemand`, `TestAReloadEndsARowThatNoReplicaHas`.
- **Left.** Until `finalize`, such a gateway serves as it did. So does one beside an odd disk that is put back afterwards, until the next comparison.
