package keys

import (
	"encoding/binary"
	"time"
)

// SlowSearchKey holds a SlowSearch in the version store. Backups leave it out, so a restored cluster logs no query.
var SlowSearchKey = Control.Key("slow-search 1")

// LoggedTextKey is in the version store if the text of slow searches was logged once, and that has been turned off.
var LoggedTextKey = Control.Key("slow-search-text 1")

// SlowSearch says which searches the gateways log.
type SlowSearch struct {
	// After is the time from which one is slow. It is negative if none is logged.
	After time.Duration
	// WithText has its user and its text logged too.
	WithText bool
}

// DefaultSlowSearch is the After of a cluster that has no record.
const DefaultSlowSearch = 500 * time.Millisecond

// Encode returns the value of SlowSearchKey.
func (s SlowSearch) Encode() []byte {
	value := binary.AppendVarint(nil, int64(s.After))
	if s.WithText {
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
	return SlowSearch{After: time.Duration(after), WithText: len(value) > size}
}
