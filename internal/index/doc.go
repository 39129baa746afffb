// Package index is an index node: it keeps content durable, follows both stores
// into a shard that it searches, and fetches the content that it lacks.
//
// Nothing here decides what a user may see. A stale or wrong node costs
// results, and says so in its Progress; the gateway's recheck keeps it from leaking.
//
// # Searches
//
// A wide search blocks no other. On two cores a node runs two searches at a time, and four once eight are waiting. A
// search by words gives up its place after about 10 ms of work, and goes on in turns with other long ones.
//
// # Copies of content
//
//  1. Before a put's commit, the gateway stages the content: it syncs it on a majority of the home shard's voters. If
//     that shard is down, the next one stands in.
//  2. Before the acknowledgment, the gateway asks who still holds the content, and sends it again if under a majority
//     do. So does a repeat of the same request id.
//  3. From the commit on, each voter and serving copy of the home shard fetches it from whoever has it.
//  4. A stand-in's voters copy it from each other, before they are ready and every 5 s. They drop it once every home
//     voter has checked its own copy.
//
// A scrub takes 1% of a core, resting an hour between passes, and damaged content is copied again.
//
// # Epochs and erasing
//
// Content that was staged but never committed must be deleted without racing a paused gateway's commit. So staging
// happens in numbered epochs, which gateways advance through the version store's log. The store refuses a commit from
// two epochs back, and only then may index nodes delete that epoch's unused content.
//
// Each node sweeps once an epoch, and erasable, in erasure.go, decides what may go. Files are changed in place,
// and large postings less often than the rest. docs/reference/index.md says what erasing promises.
package index
