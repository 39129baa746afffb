// Package record is a second opinion on Picket's promises. Its test records what
// clients and operators send and get back while nodes fail, shards move and
// backups run, and then judges the record with a model written from the docs.
//
//	PICKET_RECORD_SEED=2 PICKET_RECORD_DURATION=3m go test ./e2e/record -v -count 1 -timeout 30m
package record
