// Package store is one replicated key-value log with history: a Raft group,
// the node that runs each of its replicas, and its client.
//
// The decisions are in package replica, which does no I/O of its own, and in
// quorum.go. The rest of this package gives them goroutines and sockets.
//
// docs/reference/stores.md is the operator's page, and package consistency has the argument for fences and rosters.
//
// # Writes
//
//  1. The leader syncs the entry, and then sends it. Followers sync before they answer. Writes that arrive meanwhile
//     form the next batch, whose message also tells the followers of this one's commit. A busy leader of five sends
//     each batch at once to three followers, and to the fourth with the next.
//  2. The writer gets its token once a majority has applied the revision, so every later fence covers it. The leader
//     says so with the outcome. The others are asked in the next round of a fence, or just after the outcome if that
//     comes first, and each answers as it applies it.
//  3. The answer is kept under the request id, a rejection too, for at least 90 minutes.
//
// A client that can't reach the leader sends its write through a follower (relay.go). A leader whose disk is much
// slower than a follower's hands over to it (slow_disk.go).
//
// Request ids and history expire by the time that the store's leaders have led, counted in ticks. No wall clock can
// shorten either, and time without a leader doesn't count.
//
// The log goes no faster than the leader and a majority apply it (replica/pacing.go). Other writes wait outside it, where
// restrictions go first, authors take turns, and the excess is refused (replica/turns.go). A repeat waits for the first
// copy of its request, and is answered from the receipt (replica/repeats.go).
//
// Bulk writes enter the log one at a time, so a revocation waits behind one at most. After 10 s without a small write,
// up to 256 KiB of them may be in the log together, so that one is replicated while another is applied. The permission
// store's replicas evaluate a bulk write before it enters the log, and again only if what it read has changed. So they
// do a short write that has exceeded its budget of work (state/budget.go). Bulk writes, light restrictions and other
// writes each have 128 MiB of queue, and past that are refused.
//
// # The start-up rule
//
// A replica can't tell its disk from an older copy, so after every start it stays out of Raft until one of these
// holds.
//
//   - All other replicas have answered this start.
//   - It has proof of a clean stop. Such a stop hands over leadership. If a peer is lost, or there is no note, it leaves
//     a one-use proof on the disk and in the memory of the first peer to confirm it (two peers, of five replicas).
//   - Its disk is no older than the note in its machine's memory, and enough peers to make a majority with it vouch
//     that no other incarnation has started since.
//   - A clean stop has sealed its disk, and most of its peers vouch for that.
//   - It rejoins five replicas that have a leader: three others answer, and commit an entry proposed after the start.
//
// It then takes the highest term that it heard, with its vote spent. The best log that it heard of is its minimum
// log: it backs no candidate below that, itself included. It answers no fence or read until it has caught up through
// a ReadIndex. If a majority has started together, it also waits until a leader has heard the witnesses.
//
// Each start is an incarnation, numbered above any that its peers know. Every replica keeps a roster of the newest
// incarnation of each, which is synced, never goes back, and is sent with every message and every reply to a poll. An
// answer counts for the start-up rule only once its sender has the new incarnation on its roster. A replica drops all
// messages, votes and acknowledgments of older ones.
//
// # Files and repair
//
// The records of the log and the state are in proto/picket/wire/replica.proto. The state has no write-ahead log:
// after a crash the Raft log brings it forward, by about 30,000 entries and keys, or the last 3 s of writes. A scrub
// reads the files back at 4 MiB a second, and then rests twenty times as long, from 10 s up to a day.
//
// A replica that is behind the leader's log keeps the history that it has, copies the keys and request ids, and then
// votes and serves. It fetches the rest of the history from any peer, newest first, and until then leaves reads of it
// to the others.
package store
