// Package migrate brings what earlier releases stored up to date, where a gateway or finalize has to do that. Each migration runs
// once for a cluster, and only closes or reports: none opens anything.
//
// Two other kinds of code know an earlier release, and each stays beside the private state that it works on.
// Paths are under internal/.
//
// A store's state machine gives old log entries exactly their old effect, and converts old records in steps of its own:
//
//	store/permissions/replay.go              entries of 0.1.0
//	store/permissions/forward_protocol3.go   entries up to 0.1.2
//	store/permissions/*_protocol7.go         entries of 0.3.1
//	store/permissions/upgrade_origins.go     the folders that things have left, which become departures
//	store/permissions/upgrade_names.go       the spellings of users' names
//	store/versions/moves_by_id.go            entries up to 0.1.2
//	store/versions/expiry_protocol4.go       entries of 0.2.0
//	store/versions/*_protocol7.go            entries up to 0.3.1, which left a feed's old ids in service
//	store/versions/upgrade_ended_ids.go      those ids, which end
//	store/versions/upgrade.go                moves, which become links
//	store/versions/upgrade_parts.go          the same for parts of files
//
// The importer also reads each file as 0.1.1 and 0.1.2 did, since text that was retracted then is known only in their
// wording. journal/earlier-readers.md says why no migration replaces that:
//
//	ingest/extract/earlier.go          the readers of 0.1.1
//	ingest/extract/previous.go         those of 0.1.2
//	ingest/source/earlier.go           matching their chunks with today's
//	gateway/write/loading/earlier.go   holding back what has taken a retracted chunk's place
//	text/fingerprint/earlier.go        the doubt about those releases' marks
package migrate
