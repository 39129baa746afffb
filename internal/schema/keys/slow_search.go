package keys

import (
	"encoding/binary"
	"time"
)

// SlowSearchKey holds a SlowSearch in the version store. Backups leave it out.
var SlowSearchKey = Control.Key("slow-search 1")

// LoggedTextKey is in the version store if a release up to 0.3.1 logged the text of slow searches, and was told to stop.
var LoggedTextKey = Control.Key("slow-search-text 1")

// SlowSearch says which searches the gateways log.
type SlowSearch struct {
	// After is the time from which one is slow. It is negative if none is logged.
	After time.Duration
	// LoggedText says that a release up to 0.3.1 was told to log each one's text. Only a purge's receipt heeds that.
	LoggedText bool
}

// DefaultSlowSearch is the After of a cluster that has no record.
const DefaultSlowSearch = 500 * time.Millisecond

// Encode returns the value of SlowSearchKey.
func (s SlowSearch) Encode() []byte {
	value := binary.AppendVarint(nil, int64(s.After))
	if s.LoggedText {
		return append(value, 1)
	}
	return value
}

// ParseSlowSearch undoes Encode, and gives the defaults for an absent record.
func ParseSlowSearch(value []byte) SlowSearch {
	after, size := binary.Varint(value)
	if size <= 0 {
		return SlowSearch{After: DefaultSlowSearch}
	}
	return SlowSearch{After: time.Duration(after), LoggedText: len(value) > size}
}
