# The journal

Each entry records one decision: the problem, the options with their numbers, what failed, and why one was chosen. An entry tells how
things stood when it was written, and [the manual](../docs/architecture.md) how they stand now. [bugs/](bugs/README.md) has a short entry for each mended bug.

## Ten to read first

1. [The quorum fence against ReadIndex](fence-or-readindex.md): how a search learns how new its answer must be.
2. [One gate](one-gate.md): why only one package can put stored text in a response.
3. [Readers follow key changes](stores-emit-key-changes.md): why no gateway or shard runs a state machine.
4. [The shard's hints](shard-hints.md): searching only what the user may see, while the rules change.
5. [Ranking by words without a leak](keywords-without-a-leak.md): why BM25's usual statistics tell secrets.
6. [Late writes](late-writes.md): how a delayed grant is kept from undoing a revocation.
7. [Hearing the witnesses](hearing-the-witnesses.md): what a store does when its disks may have gone back.
8. [The archive](archive.md): one numbered log as backup, election and fence.
9. [Four exact rules in place of guesses](traces.md): what two rounds of tuning thresholds cost the importer.
10. [The chaos checker](chaos-checker.md): how every answer of a faulty run is judged.

A script sorts the entries below by their words, so one that spans two areas may be under either.

<!-- make records writes the rest. -->

## Consistency and writes

- [A key held to a folder](a-key-held-to-a-folder.md)
- [A typo at one snapshot](a-typo-at-one-snapshot.md)
- [A load that changes nothing](confirming-a-document.md)
- [The quorum fence against ReadIndex](fence-or-readindex.md)
- [Fences for those who have nothing else to do](fences-for-the-idle.md)
- [Late writes (promise 8)](late-writes.md)
- [The mirror's tables: wide rules, long writes, dead names and loading](mirror-tables.md)
- [Mirroring a directory](mirroring-a-directory.md)
- [One gate](one-gate.md)
- [Pages, and a cap on each document](pages.md)
- [Reading the whole firm at one snapshot](questions-at-one-snapshot.md)
- [The same token for a repeated write](same-token-for-a-repeat.md)
- [Saving the mirror, and making it smaller](saved-mirror.md)
- [Seals instead of a digest in the mirror](seals-instead-of-digests.md)
- [Staff stay signed in while their provider is down](sign-in-during-an-outage.md)
- [Readers follow key changes, not commands](stores-emit-key-changes.md)
- [A floor under the clocks](time-floor.md)
- [The version gate of rolling upgrades](version-gate.md)
- [Where the documents disagreed](where-the-documents-disagreed.md)

## Stores and clusters

- [A connector writes in its turn](a-connector-writes-in-its-turn.md)
- [A gateway's packets, on machines of their own: a miss](a-gateways-packets.md)
- [A joiner waits for the shares](a-joiner-waits-for-the-shares.md)
- [One command for a lost host](a-lost-host.md)
- [A pod for each node](a-pod-for-each-node.md)
- [A share waits for its directories](a-share-waits-for-its-directories.md)
- [A simpler start-up rule, rejected](a-simpler-start-up-rule.md)
- [Applying ordinary writes faster](applying-faster.md)
- [What a write and an idle node cost](background-and-messages.md)
- [Beginning 0.4.1: protocol 9, the saved data, and the list of bugs](beginning-0.4.1.md)
- [Bugs found by the tests against real processes](bugs-e2e.md)
- [A burst that hides in the client](burst-of-connections.md)
- [Checking the promises under faults, after zones, the time floor and relayed writes](checking-the-promises-under-faults.md)
- [The checks of 0.4.0](checks-of-0.4.0.md)
- [Connecting a share](connecting-a-share.md)
- [Who dates the log](dating-the-log.md)
- [Telling a dead connection from a slow call](dead-connections.md)
- [Dropping the gates of earlier releases](dropping-old-gates.md)
- [Failing disks: one filesystem wrapper, and repair only with the peers' word](failing-disks.md)
- [A third of the packets](fewer-packets.md)
- [Hearing the witnesses](hearing-the-witnesses.md)
- [A replica takes the state first, and the history afterwards](history-after-the-state.md)
- [Kept memberships are found by their group](kept-memberships-by-group.md)
- [Three leads about the cluster](leads-of-the-cluster.md)
- [Leads about the stores](leads-of-the-stores.md)
- [A leaver of a group with many walls keeps a membership](leavers-keep-a-membership.md)
- [Hundreds of nodes, and large ones](many-and-large-nodes.md)
- [The membership: copies that merge, and names that keep their votes](membership.md)
- [Naming a source's principals](naming-a-sources-principals.md)
- [Only a connector opens its own rows](only-a-connector-fills-its-groups.md)
- [Pacing the log](pacing-the-log.md)
- [Where the packets go](packets.md)
- [Placing replicas across hosts and zones](placing-replicas.md)
- [Connections that stayed refused after a rotation](refused-connections.md)
- [Relaying writes through followers](relaying-writes.md)
- [Repair: spares, and a controller on the version store's leader](repair.md)
- [Replaced replicas](replaced-replicas.md)
- [Answers from replicas that are far behind](replicas-far-behind.md)
- [Moving partitions, and backups](resharding.md)
- [Keeping the times of retention in the stores](retention-in-the-stores.md)
- [Sharing a fence's rounds](sharing-rounds.md)
- [A slow gateway steps aside, and a starved leader hands over](slow-gateways.md)
- [A gateway ran out of processors, not of cores](spare-threads.md)
- [A stale replica costs a round, and is no flaw](stale-is-a-cost.md)
- [Starting with a majority](starting-with-a-majority.md)
- [Building the store](store.md)
- [The stores' side of loads, writes and restarts](stores-under-load.md)
- [A costly search by words is striped across replicas](stripes-across-replicas.md)
- [Work without a bound](work-without-a-bound.md)
- [Zones and upgrades under load](zones-under-load.md)

## Permissions

- [A cluster on hold takes every restriction](a-held-cluster-takes-every-restriction.md)
- [A revoked member is still denied](a-revoked-member-is-still-denied.md)
- [A revoked row stays out for 30 days after it has gone](a-revoked-row-waits-thirty-days.md)
- [An export has its pins whole](an-export-has-its-pins-whole.md)
- [An export keeps leavers out, and a lift chooses them as it would their copies](an-export-keeps-leavers-out.md)
- [Asking the controller for logins](asking-for-logins.md)
- [What does a sync do with a row that it can't read?](bad-rows.md)
- [What holds up a store's small writes](bulk-beside-revocations.md)
- [Only a person or `lift` ends another source's claim](claims-of-sources.md)
- [When does a feed agree with a revocation?](cut-and-stale-files.md)
- [Revocations and ends are frozen where they stood](departures.md)
- [Judging logins across a trust](judging-logins-across-a-trust.md)
- [Leads that testers of 0.4.1 had no time for](leads-of-0.4.1.md)
- [No removal is too large to save](leavers-of-wide-groups.md)
- [Leaving a group that has many walls](leaving-a-walled-group.md)
- [Limits on grants: until, inherit false and requires](limits-on-grants.md)
- [A move after a revoked or ended membership](moves-after-a-revoked-membership.md)
- [One way for a source to agree to a revocation](one-way-to-agree.md)
- [A folder's revocations, and text that leaves it](revocations-of-folders.md)
- [Revocations travel with replies](revocations-with-replies.md)
- [SCIM: names, renames, and where the records live](scim.md)
- [Sources and pins](sources-and-pins.md)
- [What a stale file closes stays closed to older files](stale-files-that-close.md)
- [Which file is stale?](stale-files.md)
- [Who ends a feed's suspension of a user with several names?](suspensions-across-names.md)
- [Which documents a sync may withdraw](syncing-documents.md)
- [Ticks on slow disks](ticks-on-slow-disks.md)
- [Upgrades to 0.4.0, and a gateway's notice](upgrades-to-0.4.0.md)
- [What a revocation waits for](write-path.md)

## Feeds and moves

- [A late catch-up repeats each cluster's moves on the other](a-catch-up-repeats-both-clusters-moves.md)
- [A feed's move](a-feeds-move.md)
- [A move ends its old id](a-move-ends-its-old-id.md)
- [A move takes effect at one point](a-move-takes-effect-at-one-point.md)
- [An export's rows keep their sources](an-exports-rows-keep-their-sources.md)
- [The caps on feeds of permissions, and on SCIM](caps-of-the-feeds.md)
- [Catching up late](catching-up-late.md)
- [Loads of documents: retracted text, identity and moves](document-loads.md)
- [An export relays a person's placements, and departures](exports-relay-placements-and-departures.md)
- [Feeds declare their moves](feeds-declare-moves.md)
- [When a move is late](late-moves.md)
- [Leads that were traced for 0.3.1](leads-of-0.3.1.md)
- [Leads about the gateway, feeds and readers](leads-of-the-gateway.md)
- [Links between versions](links-between-versions.md)
- [A neglected queue must not hold up a store](neglected-queue.md)
- [One gate for every change by a feed](one-gate-for-feeds.md)
- [Links between ids in the permission store](permission-links.md)
- [Shards judge departures](shards-judge-departures.md)
- [Moved folders: an outline, and a copy of the strays](strays.md)
- [The server says which file is which](the-server-says-which-file-is-which.md)
- [The version store's budget](the-version-stores-budget.md)
- [A move writes what it moves](what-a-move-writes.md)

## Imports and review

- [Alike files](alike-files.md)
- [An equal part for whoever is taken for the flood](an-equal-part.md)
- [An unattended share](an-unattended-share.md)
- [Both sides of a guess](both-sides-of-a-guess.md)
- [Bugs found by reading the code against its libraries](bugs-review.md)
- [The caps of the fingerprints](caps-of-the-fingerprints.md)
- [The caps of the importer](caps-of-the-importer.md)
- [The doubt about earlier releases' marks](doubt-about-earlier-marks.md)
- [Why the earlier releases' readers stay](earlier-readers.md)
- [A file's name, date and link](file-facts.md)
- [Never serving a file as saying something else](files-that-say-the-same.md)
- [Files without text](files-without-text.md)
- [An import costs what has changed](import-cache.md)
- [Import and sync](import.md)
- [Links between files](links-between-files.md)
- [Marks of parts, and values during a debt](marks-of-parts.md)
- [Old editions](old-editions.md)
- [Every new text is compared with all retracted text](quotations.md)
- [How often the importer asks, on real histories](rates-of-questions.md)
- [What a reader would have to guess is left out](readers-do-not-guess.md)
- [Titles that repeat retracted text](retracted-titles.md)
- [Retractions as debts, and marks without end](retractions-as-debts.md)
- [The review queue: one answer undoes what a question added](review-queue.md)
- [A suspect that can't be loaded yet keeps its suspicion in the register](suspects-that-cannot-be-loaded-yet.md)
- [Text that may be retracted text](text-in-doubt.md)
- [Titles "withheld without cause"](titles-withheld-without-cause.md)
- [Traces of lost writes](traces-of-lost-writes.md)
- [Four exact rules in place of guesses](traces.md)
- [What the rules of traces make of earlier releases' guesses](upgrade-to-traces.md)
- [What an answer to the review queue covers](what-an-answer-covers.md)

## Reading files

- [Reading a claims share](claim-files.md)
- [PDF, Word and HTML: serving only what a reader sees](files-as-readers-see-them.md)
- [Reading Parquet and Markdown as they were meant](reading-files.md)
- [Reading workbooks, slides and mail better, and bringing nothing back](rewording.md)
- [What a reader sees](what-a-reader-sees.md)

## Search by words

- [A census of cost](a-census-of-cost.md)
- [What a search by words costs a gateway: a small gain, and a miss](a-gateways-cost-of-words.md)
- [A manual of tasks, and a reference for the rules](a-manual-and-a-reference.md)
- [The first page keeps a place for the nearest chunk with a word](a-place-for-the-nearest.md)
- [Bounds for blocks of rows](bounds-for-blocks.md)
- [Making counts, sorts and typos cheap](cheap-counts.md)
- [Checking postings once](checking-postings-once.md)
- [A confined key names only ids with its prefix](keys-by-prefix.md)
- [Ranking by words without a leak](keywords-without-a-leak.md)
- [One loop, and fewer rounds](one-loop.md)
- [One normal form, and one rule for identifiers](one-normal-form.md)
- [Operators](operators.md)
- [A cheaper plan, and no reach lists](plans-without-bitmaps.md)
- [Keeping the postings in memory, and an overload that fed itself](postings-in-memory.md)
- [Postings without decoding](postings-without-decoding.md)
- [Postings](postings.md)
- [Prefixes](prefixes.md)
- [A typo in three rounds](surveys-on-suspicion.md)
- [Synonyms](synonyms.md)
- [The text in memory, in the room of the wordings](text-in-memory.md)
- [The nearest chunk with the word was not on the first page](the-nearest-chunk-with-the-word.md)
- [The pilot: one shard's scores as a floor for the rest](the-pilot.md)
- [The word as typed comes first](the-word-as-typed.md)
- [Numbers, dates and ranges in metadata](typed-filters.md)
- [The typed workload](typed-workload.md)
- [Typos without a dictionary](typos.md)
- [Merges, starts and shapes that fit the machine](upkeep.md)
- [When the model is away](when-the-model-is-away.md)
- [Where the CPU of a search by words goes](where-a-search-by-words-goes.md)
- [A shard's search by words waits for memory](words-and-memory.md)
- [Searches by words at full size: a miss](words-at-full-size.md)
- [Words, end to end on one machine](words-end-to-end.md)
- [Words in metadata](words-in-metadata.md)
- [Words that weren't found](words-that-were-not-found.md)

## Vectors and embedding

- [A cap over long, tied documents](capping-tied-documents.md)
- [Cells, and when to use them](cells-and-planner.md)
- [Vectors with a common mean](centring.md)
- [What the fixes to leaks cost the main job](cost-of-the-leak-fixes.md)
- [The embedding endpoint](embedding-endpoint.md)
- [Vectors that belong to their text and their model](embedding-faithfully.md)
- [The hashed embedding](embedding.md)
- [Five lean tables of cells, laid out by what most users see](five-tables.md)
- [Trying to halve a search on uniform vectors](global-bar.md)
- [Hybrid search cost far more than its two halves, and waited for the disk in its turn](hybrid-cost.md)
- [Hybrid search in one pass](hybrid-in-one-pass.md)
- [Hybrid search missed the chunks that are good in both ways](hybrid-recall.md)
- [Hybrid search streams its signs, and its slowest calls](hybrid-streams-its-signs.md)
- [Long vectors: check codes once, read the query's largest components, and borrow idle cores](long-vectors-columns.md)
- [Long vectors: sign sketches in memory, codes on disk, and how far to walk](long-vectors.md)
- [Recall for every kind of question](recall-for-every-question.md)
- [A named model of up to 64 dimensions got the slow engine](short-models.md)
- [One SSE instruction in the scan loop](sse-in-the-scan.md)
- [Staff's searches by vector: what didn't make them cheaper](staff-at-the-roofline.md)
- [A faster scan of uniform vectors](streaming-the-scan.md)
- [How a row is stored](vector-codes.md)

## The index and its content

- [A doubt changes no rows](a-doubt-changes-no-rows.md)
- [An index node near its memory limit](an-index-node-near-its-memory-limit.md)
- [Asking before erasing](asking-before-erasing.md)
- [Bugs found in the index](bugs-index.md)
- [Each copy of a shard has its own cells](cells-of-each-copy.md)
- [Changes wait for a quiet moment](changes-wait-for-a-quiet-moment.md)
- [Closed folders told of hidden text](closed-folders-tell-of-hidden-text.md)
- [Content on an index node](content-store.md)
- [Copies of content, names that share a hash, and many folders](copies-and-names.md)
- [What churn costs when nobody searches](cost-of-churn.md)
- [Counts, facets and sorting without a leak](counts-and-sorting.md)
- [Erasing retracted text in place](erasing-in-place.md)
- [Erasing a value from a chunk's own metadata](erasing-values-in-chunks.md)
- [A failed erasure is a debt](erasure-debts.md)
- [Nodes that are up, and worse than their peers](grey-failures.md)
- [A shard takes changes in less often](holding-changes.md)
- [More threads than cores on an index node](index-threads.md)
- [The layout](layout.md)
- [Leads about the index](leads-of-the-index.md)
- [Limits that tell nothing](limits-that-tell-nothing.md)
- [A large merge, once for a shard](merging-once.md)
- [Moving less text, and reading it from a cold disk](moving-text.md)
- [Scanning what is both near and visible](near-and-visible.md)
- [Waiting for nothing on a clock](no-clocks.md)
- [One overlay for patched and withheld values](one-overlay.md)
- [Probes, and a load balancer's name](probes-and-load-balancers.md)
- [Puts go at the pace of the index](puts-at-the-pace-of-the-index.md)
- [When an index node may delete content](reclaiming-content.md)
- [The new shape on the reference cluster](reference-cluster.md)
- [The rounds of a search by words](rounds-of-a-search.md)
- [Samples from one shard](samples-from-one-shard.md)
- [Finding damage in segments](scrubbing-segments.md)
- [Voters and serving copies](serving-copies.md)
- [The shard: rules that change over rows that don't](shard-hints.md)
- [The shard: when to merge](shard-merges.md)
- [The shard under claims, and rows that are nearly all hidden](shard-under-claims.md)
- [Searches share their writes to the index](shared-writes.md)
- [What a stale shard tells of titles and values](stale-shards-and-labels.md)
- [Paused shards, heavy callers and steps in load](stalls-and-heavy-callers.md)
- [When to fetch only the winners' text](text-of-the-winners.md)
- [A small transport of our own between nodes](transport.md)
- [When a node is warm, and when it almost fits](warm-and-almost-fitting.md)
- [Zeroing files before they are unlinked](zeroing-removed-files.md)

## Load and overload

- [Admitting searches by how long they queue](admission-by-queueing.md)
- [Baseline](baseline.md)
- [The benchmark's design](benchmark.md)
- [What recovery and safe loading cost](cost-of-the-guarantees.md)
- [Fair shares at a gateway](fair-shares.md)
- [The figures of 0.1.2](figures-of-0.1.2.md)
- [The figures of release 0.3.1](figures-of-0.3.1.md)
- [The figures of release 0.4.0](figures-of-0.4.0.md)
- [The figures of release 0.1.0](figures-of-the-release.md)
- [A burst that fills a gateway's own processors](full-gateway.md)
- [What the full-size runs showed](full-size.md)
- [Hedges were the overload](hedging.md)
- [Loading as fast as release 0.1.0](loading-speed.md)
- [Messages cost more than searches](messages-cost-more-than-searches.md)
- [The new engines at full size](new-engines-at-full-size.md)
- [Too much load, a step, and a gateway's restart](overload-and-restarts.md)
- [Overload: shed for a queue, and never for a delay](overload-window.md)
- [Admission that waits out stalls](patient-admission.md)
- [Small tables for what most users see, and why a node was slower than its benchmark](popular-tables.md)
- [A gateway's processors, and the cost of a reissue](processors-of-a-gateway.md)
- [A slight overload keeps its wide window](slight-overloads.md)
- [The rest of the tail at full size](tail-at-full-size.md)
- [What is left of the churn's cost: two small gains, and a miss](what-is-left-of-the-churn.md)
- [What the rules of 0.4.0 cost a search and a revocation](what-the-rules-cost.md)
- [Where a search's time goes at full size](where-the-time-goes.md)
- [Wide searches at the gateway](wide-searches.md)

## Backups and recovery

- [A touch makes a version, but no new edition](a-touch-is-no-new-edition.md)
- [A write in the restored cluster is not the later one](a-write-here-is-not-the-later-one.md)
- [What a backup of 0.3.0 has counts as having left every folder that keeps someone out](an-old-backups-things-are-untraced.md)
- [The archive acts on nothing that is missing](archive-and-absence.md)
- [A restore to a time keeps every later restriction, and not only those that still stand](archive-check.md)
- [The archive: a log of closed pairs, whose next number is the election and the fence](archive.md)
- [The caps of catch-up](caps-of-catch-up.md)
- [Catch-up is a replay, or a list](catch-up-without-merging.md)
- [A store that goes back](going-back.md)
- [A release names what may be missing, and asks](release-and-gaps.md)
- [Restoring without bringing anything back](restore-and-catch-up.md)
- [Spaced letters, justified lines and dark pages](spaces-and-schemes-in-doubt.md)

## Audit and holds

- [Audit questions about one document](audit-indexes.md)
- [The trail: a chain for each start, anchored in the version store](audit-trail.md)
- [Verify: freshness without clocks, and the past without the whole state](audit-verify.md)
- [Bugs found by the final check](bugs-final-check.md)
- [Explain at an old snapshot](explain-the-past.md)
- [A catch-up keeps the order of a document's holds and purges](holds-and-purges-keep-their-order-in-a-catch-up.md)
- [Keeping text for auditors, and erasing it for good](legal-hold-and-purge.md)
- [What a purge's receipt waits for](receipts-and-unnamed-content.md)
- [The trail in one trip](trail-in-one-trip.md)
- [The trail's second copy](trail-second-copy.md)
- [A response waits for its entry's copy](trail-waits-for-its-copy.md)
- [The window after a gateway's crash](window-after-a-crash.md)

## Keys and interfaces

- [The checks of 0.3.1](checks-of-0.3.1.md)
- [The Go client: protocol and failover](client.md)
- [A console that shows nothing stale](console-stays-true.md)
- [The console](console.md)
- [Patches, confined keys and watch](patches-confined-keys-and-watch.md)
- [Read-only bundles](read-only-bundles.md)
- [Revoking certificates: signed statements that nodes pass on](revoking-certificates.md)
- [Rotating the admin key and the secret](rotating-keys.md)
- [A typed search through each interface, and two misses](typed-searches-by-interface.md)
- [What a bundle holds](what-a-bundle-holds.md)

## Tests and checks

- [Faults that the mends themselves brought](bugs-last-hour.md)
- [Bugs in the stores](bugs-store.md)
- [The chaos checker](chaos-checker.md)
- [CI runs what computes beside what waits](ci-runs-side-by-side.md)
- [Fault runs, and a second checker for search by words](fault-runs.md)
- [The fault scripts, power cuts, seeds and chaos before 0.4.0](faults-of-0.4.0.md)
- [One checker, with the operator as a fault](one-checker.md)
- [The race detector](race-detector.md)
- [Did the four rules open anything in silence?](replaced-tests-of-traces.md)
- [Scripts of the open bugs](scripts-of-open-bugs.md)
- [The simulation](simulation.md)
- [A twin for promise 9](twin-of-promise-9.md)
- [What no system can tell](what-no-system-can-tell.md)
- [Mending the causes of CI's failures](why-ci-refused.md)
