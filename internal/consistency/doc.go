// Package consistency has no code. It gives the argument that Picket never returns what the
// asker may not see, and names the files that the argument rests on, as paths under internal/.
// A fault in the index, or in the code that asks it, can cost results but can't leak one.
// The promises themselves are in docs/consistency.md.
//
// # The claim
//
// Each of the two stores, one for permissions and one for versions, numbers its writes with
// rising revisions. A snapshot is a revision of each and a time. A response is judged at one
// snapshot, which includes every write acknowledged before the request arrived, and holds
// only text that the rule allows there.
//
//	consistency/access/access.go   the rule, a pure function
//	consistency/access/set.go      a user's principals
//	consistency/token/token.go     revisions and snapshots, and the signed tokens that name them
//	consistency/gate/read.go       a request's tokens, which can only raise its snapshot
//
// # What is taken for granted
//
// Each store is a Raft log, and its replicas turn the same commands into the same keys. A
// replica can't tell its disk from an older copy, so after a start it neither votes nor answers
// until its peers have told it what it may have promised. Nodes prove their names with
// certificates, and only index nodes may lie. A gateway's clock and a majority of both
// stores' clocks are not all wrong in the same way.
//
//	store/replica/consensus.go                   Raft
//	store/replica/outbox.go                      its messages, which are joined, delayed or left out only as a network might
//	store/raftlog/raftlog.go                     the log, synced before it is acknowledged
//	store/replica/startup.go                     the rule for starting
//	store/replica/stop.go                        its exception, a clean stop
//	store/replica/transfer.go                    copying a peer's state
//	store/state/transfer.go                      what is copied
//	store/replica/apply.go                       applying entries, and then publishing their revisions
//	store/state/apply.go                         one command, one revision
//	store/state/txn.go                           the keys that a command changed
//	store/permissions/permissions.go             the permission store's machine, with the rest of its package
//	store/versions/versions.go                   the version store's machine, with the rest of its package
//	schema/keys/bucket.go, schema/keys/fact.go   how both are laid out
//	store/serve.go                               who may call a replica
//
// # Acknowledging, and the fence
//
// A write is acknowledged only once a majority of its store has applied it. A query asks the
// replicas for their applied revisions, in a round that begins after the query arrived, and takes
// the highest of the first majority. That is its fence. Two majorities share a replica, so the
// fence covers the write. No leader, lease or clock is involved, so no pause makes it wrong.
// Rounds may overlap, since each stands alone: no reply to one round counts in another.
//
// Searches and writes share rounds. A caller joins only a round that has yet to begin, so the gap between
// rounds costs time and nothing else. Any majority will do, so a round polls one at first, and the other
// replicas only if that is late, fails or disagrees. A write's own questions travel in the rounds' packets,
// but are separate calls, made after it arrived. The replies that acknowledge it make no fence.
//
//	gateway/write/write.go        the steps of every write
//	store/client_write.go         proposing, and then waiting for the majority
//	store/quorum.go               the rule for acknowledging
//	store/ahead.go                its polls, sent beside the write
//	store/client_link.go          when those are sent
//	store/client.go               polling one replica
//	store/feed/feed.go            a replica's answer, and its recent changes
//	store/feed/waiters.go         answers that wait for a revision
//	store/feed/request.go         answers that wait for a request
//	consistency/fence/rounds.go   who shares a round, and when it begins
//	consistency/fence/round.go    counting its replies
//	consistency/fence/fence.go    a fence of both stores
//	consistency/gate/source.go    a query's bound: its fence and its tokens
//
// # Majorities and rosters
//
// Two majorities share a name, which is no use if two processes answer to it. So each start of
// a replica is a new incarnation, and each reply has a roster of the newest that the replier knows.
// Replies count together only if their rosters name each other. An incarnation serves only once so
// many peers know it that every majority includes one, which never again agrees with an older one.
// So a fence that uses an older incarnation had that peer's reply before the new one began, and a
// write that it helped to acknowledge was applied before the new one caught up. Neither depends on
// the asker's configuration, on clocks, or on the old process hearing anything.
//
// An only replica, or a majority replaced together, has no such peer. So a new leader's term is
// announced in the other store, and no mirror passes that write until the replicas that it polls
// confirm the term. An announcement that can't be made at once follows when that store is back.
//
//	consistency/quorum/quorum.go     which replies make a majority
//	store/replica/roster.go          keeping the roster
//	gateway/replaced.go              asking again, if an index node says that a store's node was replaced
//	store/replaced.go                stopping an older incarnation
//	consistency/mirror/announce.go   announcements
//
// # Stamps and closed pairs
//
// Two fences are not yet a snapshot: one might miss a revocation, and the other include the
// secret that was published after it. So each write carries a stamp, a fence of the other store
// begun after the write arrived. A pair of revisions is closed if no write inside it has a stamp
// outside it, and only closed pairs are snapshots. A write that can't get its stamp in time goes
// in without, and each reader gives it a fence begun after seeing it, which is later and so safe.
// Such writes are admitted in one batch every 250 ms, so that there are gaps in which pairs close.
//
//	gateway/view/stamps.go         taking the stamp
//	store/replica/admission.go     gaps between unstamped writes, in which pairs can close
//	consistency/fence/pairing.go   holding changes back until their pair is closed
//
// # Time
//
// Each reply to a fence has the replica's clock, which is widened by the round trip. A snapshot's
// time is the upper end of the narrowest interval that holds the gateway's clock and a majority
// of each store's, so content expires early and never late. Past 500 ms, the query is refused,
// once every replica has been asked for its clock.
//
// Clocks that all go back would still agree. So each write carries the lower end of its gateway's latest
// interval, each store keeps the latest as its time floor, and the interval must reach both floors.
//
//	consistency/fence/interval.go   the interval
//	consistency/fence/past.go       the time that a write carries
//	store/state/time_floor.go       the time floor
//	base/clock/clock.go             the wall clock
//
// # The mirror and the recheck
//
// Each gateway holds both stores in a mirror, which starts from one revision of each and then moves
// from one closed pair to the next under a lock. A query waits until the mirror has passed its
// bound, and rechecks all its candidates against one state of it. If it asks the index again, it
// rechecks them all again. The mirror numbers names, and gives a number to another name only when
// no row refers to it. Numbers never leave a snapshot. A write costs the mirror only what it changes,
// and a rule is checked from its subjects or from the user's principals, whichever are fewer.
//
//	store/state/view.go, store/cursor.go   a scan of one revision, and older changes
//	store/state/gaps.go                    history that a rebuilt replica still lacks
//	store/replica/read.go                  serving them
//	store/client_read.go, store/page.go    fetching them
//	consistency/mirror/load.go             loading
//	consistency/mirror/follower.go         following, and stamping what came unstamped
//	consistency/mirror/mirror.go           the lock, and the pair that the mirror is at
//	consistency/mirror/state.go            what it holds
//	consistency/mirror/apply.go            applying changes
//	consistency/mirror/update.go           changing many rows at once
//	consistency/mirror/table.go            names and their numbers
//	consistency/mirror/sets.go             viewers, walls and memberships
//	consistency/mirror/snapshot.go         the recheck
//	consistency/mirror/visible.go          its call of the rule
//	consistency/mirror/within.go           whether a document is below a folder
//	consistency/gate/gate.go               the gate
//	consistency/gate/snapshot.go           admitting a chunk
//	consistency/gate/sealed.go             text whose seals have matched
//	consistency/gate/passage.go            what a result shows
//	consistency/gate/values.go             metadata that is in doubt
//	consistency/gate/export.go             FetchDocuments and ReadKept
//	gateway/read/search.go                 what a search is given of those
//	gateway/read/search/search.go          its rounds
//	gateway/read/search/recheck.go         its recheck
//	gateway/read/search/respond.go         its response
//	gateway/read/search/selection.go       its filters
//	gateway/read/search/neighbours.go      the context of its results, rechecked with them
//	gateway/read/search/page.go            its pages, each a search with its own fence
//	consistency/gate/document.go           GetDocument
//	consistency/gate/check.go              Check
//
// A title may repeat a retracted chunk. So a retraction withholds its document's title, until the record has a
// gateway's check that clears it. The check usually comes in the same write.
//
//	schema/keys/title.go             when a title is withheld
//	gateway/write/loading/title.go   the check
//	consistency/mirror/title.go      what the mirror keeps of it
//	gateway/read/search/title.go     results, scores and samples without the title
//	text/fingerprint/values.go       the values of metadata that are withheld too, once the text is marked
//
// No later version brings retracted text back unasked. A retraction is a debt until a gateway has marked its
// text. Meanwhile it isn't erased or left out of a copy, and all new text in its document counts as retracted.
//
//	store/versions/marks.go            the states of retracted text, and what carries them to a new version or place
//	schema/keys/marks.go               debts, and the pages of marks
//	gateway/write/loading/marks.go     paying a debt
//	gateway/write/loading/past.go      comparing a put with its document's past
//	gateway/write/loading/earlier.go   the same for a file that an earlier release read in other words
//	ingest/tree/stale.go               refusing a stale file that brings another document's text
//
// # Seals
//
// Text comes from the index, which is not trusted. Each put gives its content a random id, and
// each chunk an HMAC of that id, the document, the position and the text, under a secret that only
// gateways have. The recheck passes only the latest version's id, and text is returned only if
// its seal matches. So a shard can't pass off old or foreign text as an allowed chunk.
//
//	gateway/write/versions.go                         sealing a put
//	schema/content/sealer.go                          seals
//	schema/content/blob.go, schema/content/label.go   what is sealed
//	fanout/fetch.go                                   checking them
//	gateway/secrets/secrets.go                        which secrets count
//
// # Scores by words
//
// A word's weight comes from a sample of chunks, each of which passes the recheck at a fenced
// snapshot, so it shows nothing of the others. Each winner is scored again from its sealed text.
//
//	text/keyword/doc.go               the argument
//	text/keyword/sample.go            which chunks a sample has
//	text/keyword/weights.go           the weights that follow, and the terms that a long query keeps
//	fanout/sample.go                  drawing the samples, from a slice or from all
//	fanout/sampler.go                 asking shards until none can have a lower lot
//	fanout/ties.go                    the order of equal scores
//	gateway/read/search/keywords.go   rechecking them, and scoring the winners
//
// # Late writes
//
// A copy of a write can lie in a socket or a paused process for any length of time. So it carries
// a basis, a revision that existed while its caller was still waiting, and a store refuses it if
// it could open what was closed after that. A repeated request id gets the first outcome again.
//
//	base/header/header.go       the header
//	gateway/write/basis.go      choosing a basis
//	store/client_basis.go       the newest revision that a gateway knows
//	store/state/closings.go     the refusal
//	store/permissions/late.go   what opens and closes permissions
//	store/versions/late.go      what opens and closes documents
//	store/state/receipts.go     request ids
//
// # Lost writes, and holds
//
// If a majority of a store's disks go back together, fences no longer cover what was acknowledged.
// So every node outside the store is a witness: it keeps the newest term and revision that it has
// seen, and names them in each poll. A leader that lacks them gives the store a new history id, which
// retires every mirror and token, and a hold. No mirror is read while either store has a hold, and
// only an operator releases one. A restore works under a hold too.
//
// A term has one leader, and when a majority starts together their terms jump at random. So a term and
// a revision name one write, even if revisions are used again. A fence needs a replica that has the
// witnessed write, and a leader counts it as lost only after a ReadIndex. The other store's stamps and
// clients' tokens are checked in the same way. Replicas that find a majority of their disks empty or
// copied need no witness.
//
// Going back takes a restart of a majority, so such a majority serves nothing until a leader has held
// a hearing. It asks every unretired gateway, and a majority of the other store and of each shard, with
// no time limit, and then logs either that nothing is lost, or the hold. No write comes before that. The gateway that acknowledged a write had seen
// it, and counts no reply to a poll from before it was asked. Every message between replicas says that a
// hearing is due, so no leader that needs such a replica's vote can miss it. A witness answers from its
// own file, so the stores don't wait for each other to serve.
//
// A gateway syncs that file before it acknowledges a write, unless its disk takes over a second. So a loss goes
// unseen only if that gateway's disk fails or goes back too, and no other witness that is heard has seen the write.
// Nothing stops a replaced majority that runs on cut off, or wakes so with all its witnesses, so the operator affirms that it is off.
//
//	store/witness.go, store/witness_file.go   the witness
//	store/feed/witness.go                     a replica's verdict on what a witness names
//	node/witness.go                           who the witnesses are
//	store/replica/hearing.go                  the hearing
//	store/hearing.go                          its calls
//	store/replica/loss.go                     finding the loss
//	store/accept_loss.go                      accepting a lost majority
//	store/state/lineage.go                    the new history, and its hold
//	store/versions/fork.go                    version numbers in a new history
//	consistency/token/history.go              history ids
//	schema/keys/loss.go                       the hold's key
//	backup/hold.go                            a restore's hold
//	backup/restore.go                         setting it
//	backup/loss.go                            releasing a store that went back
//	backup/old_side.go                        what the operator must affirm to be off
//	cluster/old_majority.go                   the same, before a move
//
// # Kept text
//
// A legal hold keeps each version as a copy: a document that no request can name, that has no grant, and that has
// always been expired. The store refuses a command that would leave a held document's live version without its
// copy, and no command changes a copy by name. Only ReadKept returns one. A purge drops the copies of every place
// that the file has had, and bars new ones of those versions.
//
//	store/versions/holds.go       the refusal
//	store/versions/retention.go   copies, and when they go
//	store/versions/purge.go       what a purge covers
//	gateway/write/keep.go         copying a put's version
//	gateway/write/covered.go      copying a stored version
//	gateway/write/holds.go        ReadKept
//	gateway/write/purge.go        the receipt
//
// # Credentials
//
// A credential is a control record of the permission store, and is fenced as a query is. A read's
// credential is confirmed after its fence and before its answer; any other call's, after a fence of
// its own and before it runs. Control records don't wait for a closed pair, so a key can be
// revoked while the version store is down. Both stores list the admin keys.
//
//	gateway/http.go                    the checks that every call passes
//	gateway/calls/calls.go             which of them each call needs
//	gateway/credential.go              the credential's fence
//	gateway/view/control.go            reading control records
//	gateway/credential/credential.go   keys, scopes, and whom a caller may ask as
//	gateway/credential/admin.go        admin keys
//	gateway/credential/idtoken.go      ID tokens
//
// # Reviews of access
//
// These say who may see what, from a copy of one snapshot. No search depends on them.
//
//	consistency/mirror/freeze.go     the copy
//	consistency/mirror/audience.go   the rule, for many users at once
//	consistency/mirror/members.go    the users at or below a group
//	consistency/mirror/listing.go    who may see a document, and what a user may see
//	consistency/mirror/impact.go     what some changes would do
//
// # What decides nothing
//
// The other files under consistency/ are these.
//
//	consistency/quorum/refusal.go           says why a store gave no majority
//	consistency/fence/ranking.go            chooses the majority that is polled first
//	consistency/mirror/warm.go              loads memory ahead of its use
//	consistency/mirror/scratch.go           lends memory while changes are applied
//	consistency/mirror/similar.go           suggests the name that was meant
//	consistency/mirror/unmarked.go          lists retractions that still need fingerprints
//	consistency/mirror/visible_planted.go   skips the recheck, in builds that test the checkers
//	consistency/token/seal.go               hides what a page token lists
package consistency
