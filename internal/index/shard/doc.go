// Package shard holds everything that one replica can search: the vectors of
// its documents, and their access rules and versions as hints. Hints may be
// stale, since the gateway rechecks; while they are current, a search returns
// exactly what the user may see.
//
// A search reads an immutable view, and the few things that change in place
// (slots, names and multimaps) through atomics. If an update changes those
// meanwhile, the search is made again (steady.go). Updates
// take turns under one mutex. Merging, making an index again and ordering the
// folders again hold it only to begin, and to catch up with what changed since.
//
// # Rows in access order
//
// A segment is an immutable set of rows, one for each chunk. Rows are sorted by folder (depth first), then by the
// document's own viewers (commonest first), then by its metadata. What one user may see is therefore a few long runs.
// A search brings the user's principals, and goes through these steps.
//
//  1. It lists the spans of folders that are granted and those that are walled, at a cost that follows the user's
//     rules (folders.go). Departures are judged as they are met (departures.go).
//  2. It turns the open folders into runs of each segment, and adds the bundles of documents that name one of the
//     principals (plan.go).
//  3. It narrows the runs by the filters, through sorted values or columns, unless that costs more than refusing rows
//     (where.go, within.go). Names are compared whole. Numbers and dates are kept exactly, and other metadata as
//     hashes.
//  4. It hands the runs to the vector engine, which asks the whole rule about each row that would enter the result:
//     live version, expiry, level, walls, departures, retracted chunks and viewer. A search by words reads the same runs
//     from postings, which are mapped from disk.
//  5. If nearly every answer is no, it drops the documents that bitmaps know to be hidden, and starts again. If that
//     is not enough, it asks the rule about each document left (narrow.go).
//
// So a search pays one check for each document that names the user but lies behind a folder's wall, and for each long
// document with most of its chunks retracted.
//
// # Changes
//
// Every change is in effect when its call returns, and none rewrites a row.
//
//   - When a viewer or wall comes or goes, or a document moves, one list is edited. The change joins a backlog, which
//     is folded in after some thousands. That takes about 8 µs.
//   - A folder that is made, moves or changes level is grafted onto its parent, and all folders are ordered again
//     every twenty seconds or so. A batch takes 0.3 ms among a million folders.
//   - A new version makes a tiny segment, and marks the old rows dead. That takes about 55 µs. So does a title that is
//     found to repeat retracted text (title.go).
//
// # Merges and restarts
//
// A segment is merged with all smaller ones when it is at most about 32 times their sum, or 11 for chunks of 1 KB.
// That leaves two to six segments. It is also rewritten when a fifth of its rows are dead, or when about 4% of its documents
// or a tenth of its folders have moved. One worker does large merges, and another keeps the small segments few
// meanwhile. Under a bulk load the ratio falls, and merges of a million rows or more wait until the load ends, or a
// third of one is dead.
//
// A merge of half a million rows or more writes its vectors straight to its file, and reads them back once its inputs
// are freed. It uses up to four cores while no searches arrive. Segments of 32,768 rows or more are saved under the
// node's segments directory, versioned and checksummed. Whatever is missing or damaged is recomputed from content,
// and a save that fails is logged and tried again after a minute.
//
// No file is simply unlinked. It is renamed, and zeroed once no search maps it, and an erasure counts only after that
// (shred.go). A segment whose files can't be patched is replaced by a merge.
//
// Postings of 32 MiB or more are always in files, and the heap has 256 MiB of smaller ones at most. A merge that needs
// the disk begins only if there is room for it, and is otherwise put off (room.go). A segment keeps its vectors when
// its postings are damaged, of another format or without room, and gets them again from content (words_mend.go).
//
// One replica of a shard makes each merge of a million rows or more. The others copy its files through package
// segcopy, check them, and keep the rows of the documents that they have. An empty replica starts from a peer's
// segments. If the peer fails, a replica merges for itself.
package shard
