package cluster

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"time"
)

// DefaultHistoryKeep is 90 days.
const DefaultHistoryKeep = 90 * 24 * time.Hour

// Settings are the same on every node. Zero values mean the defaults.
type Settings struct {
	// HistoryKeep is how long the stores keep their history for audits.
	HistoryKeep time.Duration
	// StagingEpoch is how often gateways close a staging epoch.
	StagingEpoch time.Duration
	// LogKeep is how many Raft entries a store keeps; 0 leaves it to the store.
	LogKeep uint64
	// TrailSync is SyncBeforeResponse or SyncInBackground.
	TrailSync string
}

// When a response's entry in the audit trail reaches the disk.
const (
	SyncBeforeResponse = "before-response"
	SyncInBackground   = "background"
)

func (s Settings) withDefaults() Settings {
	s.HistoryKeep = cmp.Or(s.HistoryKeep, DefaultHistoryKeep)
	s.StagingEpoch = cmp.Or(s.StagingEpoch, time.Minute)
	s.TrailSync = cmp.Or(s.TrailSync, SyncBeforeResponse)
	return s
}

func (s Settings) check() error {
	if s.HistoryKeep < 0 || s.StagingEpoch < 0 {
		return errors.New("history_keep and staging_epoch must be positive")
	}
	if s.TrailSync != "" && s.TrailSync != SyncBeforeResponse && s.TrailSync != SyncInBackground {
		return fmt.Errorf("trail_sync must be %s or %s, not %q", SyncBeforeResponse, SyncInBackground, s.TrailSync)
	}
	return nil
}

// storedSettings spells durations as people do, such as "90s".
type storedSettings struct {
	HistoryKeep  duration `json:"history_keep"`
	StagingEpoch duration `json:"staging_epoch"`
	LogKeep      uint64   `json:"log_keep"`
	TrailSync    string   `json:"trail_sync"`
}

// MarshalJSON implements json.Marshaler.
func (s Settings) MarshalJSON() ([]byte, error) {
	return json.Marshal(storedSettings{duration(s.HistoryKeep), duration(s.StagingEpoch), s.LogKeep, s.TrailSync})
}

// UnmarshalJSON implements json.Unmarshaler.
func (s *Settings) UnmarshalJSON(data []byte) error {
	var file storedSettings
	err := decodeStrictly(data, &file)
	*s = Settings{time.Duration(file.HistoryKeep), time.Duration(file.StagingEpoch), file.LogKeep, file.TrailSync}
	return err
}

type duration time.Duration

func (d duration) MarshalText() ([]byte, error) { return []byte(time.Duration(d).String()), nil }

func (d *duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	*d = duration(parsed)
	return err
}
