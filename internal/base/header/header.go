// Package header names the HTTP headers that gateways and clients share.
package header

// Basis carries a write's basis: a token that the client had before it sent
// the request, or NoBasis. The answer to a write carries a newer one. A write that is
// refused with the reason STALE_BASIS did nothing, and is repeated with that.
const Basis = "Picket-Basis"

// NoBasis is the basis of a client that has had no answer yet.
const NoBasis = "none"

// Call is a random name that all the copies of one write have. It stands in for the request id of a write that has none.
const Call = "Picket-Call"

// SnapshotOnce asks a gateway, with any value, to leave the snapshot out of each
// result of a search. It is the response's own, and a third of a short result.
const SnapshotOnce = "Picket-Snapshot-Once"

// Embeds is in the answer to a health check if the gateway has an embedding endpoint, for which a put may wait minutes.
const Embeds = "Picket-Embeds"

// Avoid is in every answer of a gateway that has stepped aside for one that reaches more shards. The answer stands, and
// a client sends its later calls elsewhere until the gateway passes a health check.
const Avoid = "Picket-Avoid"

// Stalled is in the answer to a health check while the gateway waits unusually long for a store. A client that has a read
// there sends it to another gateway too.
const Stalled = "Picket-Stalled"

// FailsOver marks the health checks of a client that turns to another gateway by itself. Any other is a load balancer's,
// for which a gateway serves on after it is told to stop.
const FailsOver = "Picket-Fails-Over"
