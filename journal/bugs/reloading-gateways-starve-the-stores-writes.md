# reloading-gateways-starve-the-stores-writes

**Found by** a model.

**How it showed.** A store on one core took 745 writes a second, and 71 while four gateways loaded their mirrors.

**Cause.** Their 32 loaders each had as much right to the processor as the one goroutine that applies writes.

**Fix.** While writes come, pages take turns on all the processors but one, or rest if there is only one (`store/scan_turns.go`). No scan begins at the leader. The rates are now 855 and 743. A rest as long as the reading gave 1,179 and 517, since sending a page costs as much again. Waiting for a backlog of entries would not do: a paced log has none.

**Test.** `TestScansLeaveAProcessorToWrites`.

**Cost.** From a store with one core that is taking writes, the first gateway's load took over 10 s where it took 7. With two cores it took 3 s, and the writes fell from 1,325 a second to 760 meanwhile.
