package cluster

import (
	"time"

	"larkmoor.example/picket/internal/schema/wire"
)

// Retention is the part of the settings by which data is deleted. The stores' record of it is what counts: a host's
// cluster.json can lengthen that, and only picket settings shortens it.
type Retention struct {
	// Revision counts the times that picket settings has set it.
	Revision                    uint64
	HistoryKeep, KeepSuperseded time.Duration
}

// Retention returns what the settings ask for.
func (s Settings) Retention() Retention {
	return Retention{Revision: s.Revision, HistoryKeep: s.HistoryKeep, KeepSuperseded: s.KeepSuperseded}
}

// Lengthened returns the record once it has heard what a host's file asks for. A file from before the latest
// picket settings is ignored, or it would undo that.
func (r Retention) Lengthened(asked Retention) Retention {
	if asked.Revision >= r.Revision {
		r.HistoryKeep = max(r.HistoryKeep, wholeMilliseconds(asked.HistoryKeep))
		r.KeepSuperseded = max(r.KeepSuperseded, wholeMilliseconds(asked.KeepSuperseded))
	}
	return r
}

// wholeMilliseconds rounds up to what the record can hold.
func wholeMilliseconds(d time.Duration) time.Duration {
	return max(d.Truncate(time.Millisecond), (d + time.Millisecond - 1).Truncate(time.Millisecond))
}

// Wire returns the form in which it is sent and stored.
func (r Retention) Wire() *wire.Retention {
	return &wire.Retention{
		Revision:         r.Revision,
		HistoryKeepMs:    uint64(wholeMilliseconds(r.HistoryKeep).Milliseconds()),
		KeepSupersededMs: uint64(wholeMilliseconds(r.KeepSuperseded).Milliseconds()),
	}
}

// Encode returns the value for keys.RetentionKey.
func (r Retention) Encode() []byte {
	encoded, _ := r.Wire().MarshalVT() // numbers always encode
	return encoded
}

// RetentionOf is the reverse of Wire. It takes nil for nothing kept.
func RetentionOf(w *wire.Retention) Retention {
	return Retention{
		Revision:       w.GetRevision(),
		HistoryKeep:    time.Duration(w.GetHistoryKeepMs()) * time.Millisecond,
		KeepSuperseded: time.Duration(w.GetKeepSupersededMs()) * time.Millisecond,
	}
}

// ParseRetention is the reverse of Encode.
func ParseRetention(value []byte) (Retention, error) {
	var w wire.Retention
	err := w.UnmarshalVT(value)
	return RetentionOf(&w), err
}
