// Package bench loads the Larkmoor corpus into a system, drives searches and
// changes at it open loop, and reports how fast and how right the answers were.
//
// docs/reference/benchmark.md says how to run it. This is what a run consists of.
//
// # The workload
//
// Everything is a function of the seed, the document, its edition and the chunk (package larkmoor), so the corpus is
// never stored outside the cluster. Each report gives the shares of the corpus that it measured users to see.
//
//   - One document in 200 has 100 to 900 chunks.
//   - A clustered vector is a topic's centre plus a random unit vector, normalised, and 85% of chunks have their
//     document's topic. In both sets of vectors, 2% of chunks are near copies of 1,000 clauses.
//   - Groups nest 8 deep, and there are fewer users below 900,000 chunks. Folders are of uneven size, and 5 deep. A
//     document's own rule is a viewer, a wall or one of four levels. 5% of documents have an expiry, a fifth of them
//     past.
//   - Searches have Poisson arrivals. Users of a kind, and topics, follow Zipf's law with exponent 0.8. No vector is
//     asked twice, in one run or across runs.
//   - A permission change flips one of as many relationships as there are users (memberships, nested teams, grants
//     and walls), by Zipf's law. Half start present, so shares stay steady.
//   - A document change picks one of 20,000 documents (a tenth of a smaller corpus), by Zipf's law. Up to a fifth
//     retract it or a chunk. The rest put a new version, some of which expire within seconds.
//   - With --op get, 95% of reads are for a document that the user may see. With --op floor, searches have dry_run,
//     so they make their round trips and their sync, and do no work.
//
// Calls go through the Go client with its default failover, unless --client is plain (plain.go). The protocol connect is binary over HTTP/1.1, and grpc
// has one connection to each gateway. The report's row "sent late by" is the wait before a send: it grows when the
// driver lacks cores, or when 8,192 reads are already unanswered. In JSON, an infinite time is the string "inf".
//
// Beside the churn, 16 probes each grant a document, put a new version of it and revoke it, about every two seconds.
// They search after each step, and the first two searches repeat until they find it. That gives the rows
// "searchable", counted from the acknowledgment.
//
// # The claims workload
//
//   - Chunks have 600 to 1,400 bytes, which compress no better than contracts. Documents have 12 metadata fields, one
//     of them unique.
//   - Each claim has a folder with its own handler. At --folder-rate, a claim moves to another part of the tree, or a
//     folder is made in one and gets a document.
//   - Each department has 20 topics, and 70% of searches are about the user's own. Every tenth has a limit of 100.
//
// # The typed workload
//
// This is the claims workload with other text, titles and searches.
//
//   - Text is made of stop words, Zipf-distributed words, 8,000 collocations, the terms of the document's topic, words
//     that the document keeps using, boilerplate sentences, names and numbers. Its vocabulary never stops growing.
//   - Each title has the claimant's name and the claim's number. Other claims' documents sometimes cite both.
//   - Half of the queries have one to three words, a fifth are questions of 8 to 60, and a tenth each are claim numbers,
//     names and quoted phrases. Words and vector are about the same topic. One search in twenty is an auditor's.
//   - One in twenty has a typo, or a name or rare word that few users can see. None sets plain.
//   - A sixth have a filter, half of those a range of dates. A tenth each have context or max_per_document. A ninth ask
//     for a second page if there is one, and it takes the place of the next new search.
//
// # The noisy neighbour
//
// Each of the second key's callers sends again as soon as a call ends. A tenth of its searches are checked, and
// revoking its key at the end is timed. The kind "all" is every one of these at once.
//
//	flood   1,024 callers with plain searches
//	wide    64 with a limit of 1,000
//	stall   600 that never send a body, and 64 that grant and then wait_for_index
//	list    32 that abandon listings after five pages
//	get     100 that get an 8 MB document
//	bulk    8 that write 10,000 changes, and 8 that put 2,000 chunks
//	write   256 that write one change, and 64 that put one document
//
// # The checks
//
// The driver records answers during the run, and checks them afterwards against package model, which replays the
// acknowledged writes by their tokens' revisions.
//
//   - The snapshot includes every write that was acknowledged before the read was sent, and every result carries it.
//   - The user may see each result at that snapshot, and it is the latest version there: not retracted, not expired.
//   - Text, title and metadata are that version's, and match the filter. Scores are within 0.02 of exact, and fall.
//   - No chunk comes twice.
//   - An answer that is short and not partial, or a not_found, is wrong if the user had more that no write of the run
//     could have taken away.
//
// Ties count towards recall, and a version that is not yet searchable counts as missed. One pass over the regenerated
// vectors serves all samples, and takes about 3 µs of one core for each chunk.
//
// Searches by words differ in these ways.
//
//   - Each result matches the query, and has the right context. No document has more than max_per_document.
//   - A claim's number brings a document of that claim first, if the user had one that no write could take away.
//   - Scores and fullness are checked only in the sample, which has first pages of queries of up to 16 terms. In a run
//     without writes, the first ten results must be those of exact search, with its scores. Beside writes, a chunk that
//     is indexed late may change every score, so an answer is wrong only if it has the exact scores and lacks a better
//     chunk that was there before the run. Hybrid search may miss chunks, which lowers its recall. Its formula must be
//     that of the gateways' protocol, and may be either only in a run that spans an upgrade's finalize.
//
// A write that stays unanswered for five minutes ends the run with an error, since later answers could not be
// checked.
package bench
