# A seed of the simulation never ended

**Found** by CI, in the hunt for the planted bug `no-stamps`.

**Cause.** After a setback, a simulated gateway's new mirror failed at once, and it loaded again with no pause. Why those loads multiplied was not traced.

**Fix.** It waits a second between such loads.

**Test.** `TestPlantedBugsAreCaught` hung without it.
