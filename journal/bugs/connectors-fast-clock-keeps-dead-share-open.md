# A connector's fast clock kept a dead share open

A model found it.

**How it showed.** The connectors' host was an hour ahead. With `--max-lag 20s`, a file was still served 40 s after they had died.

**Cause.** The lease's end was by the connector's clock.

**Fix.** The listing of notes that begins a pass gives a time that the stores vouch for. Leases, ages and accounts' expiry go by that. Without it a pass closes, and renews nothing.

**Test.** `TestALeaseGoesByTheClustersClock`.
