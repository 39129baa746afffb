// Package fanout is the gateway's side of the index: it chooses replicas,
// hedges, gathers candidates, and stages and fetches content. Nothing here
// decides what may be shown.
//
// The type Search tells the steps of a search. The content of a put goes through stage.go, and then confirm.go.
//
// # Choosing a replica
//
// A call goes to the replica, among those that are up and not far behind, that should answer soonest by its recent speed and
// the calls that it holds. Voters and serving copies count alike, and one in another zone as a quarter slower (zone.go).
// The heaviest callers' searches, large content and puts each have a route of their own (route.go), so that they hold
// up nobody else.
//
// Messages cost more than their bytes, so searches that overlap share their writes to a replica, and the replica
// answers them in one write too. Sends are up to 6 ms apart, by the load (outbox.go), and a busy gateway keeps to as
// few replicas as it needs (route.go). A lone caller's calls leave at once, and so do hedges and a search's later rounds.
// A call that its gateway no longer waits for is cancelled, and the replica skips it.
//
// A search by vector that sees much of a large shard is shared among several of its replicas (copies.go).
//
// # Hedging
//
// A call is hedged, or sent to a second replica, after a second if that is quick, and earlier if all of these hold
// (gather.go):
//
//   - It has taken twice as long as half of the search's other calls, and at least 10 ms longer. So a search that
//     is slow at every shard, because it is costly, is made only once. A call that has no others waits 10 ms.
//   - The second replica usually takes under half of that time.
//   - The shard's budget can pay. It allows one extra call in ten, for hedges, moves and repeats together (budget.go).
//
// # Silent shards
//
// A replica that owes an answer is pinged, which tells a busy one from a paused one (silence.go). After 30 ms and three
// usual round trips its calls go elsewhere, or wait without a place in their lane. If all of a shard's replicas stay silent for
// 200 ms while other shards answer, searches leave the shard out and puts use another. With one replica that is 600
// ms, and a slow network lengthens both. GetDocument, and searches with require_complete or wait_for_index, wait for
// over a second.
package fanout
