package cluster

import (
	"cmp"
	"encoding/json"
	"errors"
	"time"
)

// DefaultHistoryKeep is 90 days.
const DefaultHistoryKeep = 90 * 24 * time.Hour

// Settings are the same on every node. Zero values mean the defaults.
type Settings struct {
	// HistoryKeep is how long the stores keep their history for audits.
	HistoryKeep time.Duration
	// KeepSuperseded is how long auditors can read a version after a put has replaced it.
	KeepSuperseded time.Duration
	// Revision counts the times that picket settings has set those two. See Retention.
	Revision uint64
	// StagingEpoch is how often gateways close a staging epoch.
	StagingEpoch time.Duration
	// LogKeep is how many Raft entries a store keeps; 0 leaves it to the store.
	LogKeep uint64
	// Embedding is set by init.
	Embedding Embedding
}

func (s Settings) withDefaults() Settings {
	s.HistoryKeep = cmp.Or(s.HistoryKeep, DefaultHistoryKeep)
	s.StagingEpoch = cmp.Or(s.StagingEpoch, time.Minute)
	s.Embedding.Space = s.Embedding.WithDefaults()
	return s
}

func (s Settings) check() error {
	if s.HistoryKeep < 0 || s.StagingEpoch < 0 || s.KeepSuperseded < 0 {
		return errors.New("history_keep, keep_superseded and staging_epoch must be positive")
	}
	return s.Embedding.check()
}

// storedSettings spells durations as people do, such as "90s".
type storedSettings struct {
	HistoryKeep    duration  `json:"history_keep"`
	StagingEpoch   duration  `json:"staging_epoch"`
	LogKeep        uint64    `json:"log_keep"`
	Embedding      Embedding `json:"embedding"`
	KeepSuperseded duration  `json:"keep_superseded,omitzero"`
	Revision       uint64    `json:"revision,omitzero"`
	// TrailSync is in the files of release 0.1.0, and is ignored: the trail is always synced before the response.
	TrailSync string `json:"trail_sync,omitempty"`
}

// MarshalJSON implements json.Marshaler.
func (s Settings) MarshalJSON() ([]byte, error) {
	return json.Marshal(storedSettings{
		HistoryKeep: duration(s.HistoryKeep), StagingEpoch: duration(s.StagingEpoch), LogKeep: s.LogKeep,
		Embedding: s.Embedding, KeepSuperseded: duration(s.KeepSuperseded), Revision: s.Revision,
	})
}

// UnmarshalJSON implements json.Unmarshaler.
func (s *Settings) UnmarshalJSON(data []byte) error {
	var file storedSettings
	err := decodeStrictly(data, &file)
	*s = Settings{
		HistoryKeep: time.Duration(file.HistoryKeep), StagingEpoch: time.Duration(file.StagingEpoch),
		LogKeep: file.LogKeep, Embedding: file.Embedding, KeepSuperseded: time.Duration(file.KeepSuperseded),
		Revision: file.Revision,
	}
	return err
}

type duration time.Duration

func (d duration) MarshalText() ([]byte, error) { return []byte(time.Duration(d).String()), nil }

func (d *duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	*d = duration(parsed)
	return err
}
