# A deaf leader gave way again and again, to nobody

- **Found by** an independent check of the fixes for nodes that half fail, which a model ran.
- **It showed** when a follower's disk was full as well. All writes stopped for 3 s, about every 16 s.
- **Cause.** A replica that couldn't vote still answered probes.
- **Fix.** A follower that isn't ready refuses them, and a replica gives way at most once a minute.
- **Test.** `TestAReplicaThatIsNotReadyRefusesProbes`.
- **Cost.** With both faults, large writes fail until one is mended. A deaf replica that is elected again may lead for a minute.
