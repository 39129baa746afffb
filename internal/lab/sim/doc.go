// Package sim runs the production replicas, state machines, fence and mirror on
// one goroutine, with a simulated network, disks and clocks. A seed decides
// everything, so a failure can be replayed. A naive model, which shares no
// logic with the system, checks every acknowledgment and every answer.
//
// What gives those packages goroutines and sockets in production is not run
// here: store.Run, store.Client and mirror.Follower have stand-ins.
//
// The replicas run on Pebble, over a file system in memory. picket chaos covers the code that has stand-ins.
//
// A seed decides 12 s of overlapping faults: kills, power loss, clean stops, pauses, empty and older disks, replaced
// replicas that wake, a store that goes back while a gateway boots late, clean restarts of a whole store with machines
// missing, returns to the disks of such a stop, zones that fail, partitions, clock jumps, and lost, repeated and stray
// messages. In some seeds a majority is too slow for a flood, whose callers repeat. In some, documents are moved out
// from under revocations. Meanwhile the real
// controller may give replicas' places to spares, and the replicas may be upgraded one by one.
// Then the faults end, and the cluster must recover, with identical replicas.
// A thousand seeds take two minutes on two cores.
//
//	PICKET_SIM_SEEDS=1000 go test ./internal/lab/sim -run TestSeeds -v   # PICKET_SIM_FIRST moves the range
//	PICKET_SIM_SEED=42 go test ./internal/lab/sim -run TestReplay -v     # one seed, with a trace
//	go test -tags planted ./internal/lab/sim -run Planted -v             # each planted bug must be caught
//
// Some coincidences are too rare for random faults, such as a vote forgotten during one election. Package replica has
// a script for each.
package sim
