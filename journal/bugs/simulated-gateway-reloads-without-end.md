# A seed of the simulation seemed never to end

**Found** by CI, in the hunt for the planted bug `no-stamps`. Seed 52 shows it.

**Cause.** With that bug, a scan's stamp from a lost history is trusted, so each new mirror fails at once. The simulated gateway then loaded again
with no pause, where a real one waits 100 ms. The loads didn't multiply: a trace shows a steady 1,580 in each simulated second, by three gateways.
Without the planted bug such a scan waits for a new stamp, and the seed passes.

**Fix.** The simulated gateway waits 100 ms after any mirror fails. That replaces a first fix, which waited a second, and only after a setback.

**Test.** `TestPlantedBugsAreCaught`. With the bug, seed 52 now ends in under 3 s, as "no recovery".
