// Package keyword says what it means for a chunk to match a query, and how well. Shards and gateways share it, and
// get the same scores to the last bit: a shard from its postings, and a gateway from the sealed text.
//
// # Why a score shows nothing that its user may not see
//
// A score is a function of three things: the query, the chunk's own text and title, and the Weights. BM25 takes its
// weights from counts over the whole index, which would tell an asker which words the forbidden documents hold. Even
// counts of what a shard believes to be visible would, since a shard may lag behind a revocation, and a count can't be
// rechecked. So no count ever leaves a shard. The weights come from samples, each chunk of which is rechecked:
//
//  1. Every chunk has a Lot, a number that depends on nothing but its document's id and its position.
//  2. A term's sample is up to SampleSize chunks, those with the lowest lots among those that hold the term and that
//     the user may see. The lower the last lot, the commoner the term. A sample that is not full is an exact count.
//  3. Shards propose chunks in the order of their lots. The gateway rechecks each one as it does a result, and goes
//     back for more until no shard can have a lower lot.
//  4. Samples are drawn from one Slice of the documents, which the query's terms choose. If those samples show that
//     the user sees too little of it, they are drawn from all the documents.
//
// A forbidden chunk fails the recheck, and the next lot takes its place, just as if the chunk had never been stored.
// So the samples, the weights, the terms that a long query keeps and the scores depend only on the visible chunks,
// however they are spread over shards.
// Equal scores are ordered by document id and position, and not by anything that the index has chosen.
package keyword
