package gateway

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A sourceNote has the dates in a connector's note, or in a feed's. Those formats belong to the package ingest.
type sourceNote struct {
	Kind   string    `json:"kind"`
	ReadAt time.Time `json:"read_at"`
	Until  time.Time `json:"until"`
	Newest time.Time `json:"newest"`
	Syncs  int       `json:"syncs"`

	Question string            `json:"question"`
	WaitsFor []string          `json:"waits_for"`
	Domain   string            `json:"domain"`
	Answers  map[string]string `json:"answers"`
}

const connectedPrefix = "connect."

// awaited leaves out the directories that have answered or retired, which a share whose connector has died still names.
func awaited(share string, notes map[string]sourceNote) []string {
	own := notes[connectedPrefix+share]
	return slices.DeleteFunc(slices.Clone(own.WaitsFor), func(name string) bool {
		directory := notes[connectedPrefix+name]
		return directory.Domain == "" || directory.Answers[share] == own.Question
	})
}

// sourceNotes parses each note once, since a feed's may have a megabyte, and status is polled.
type sourceNotes struct {
	mu     sync.Mutex
	parsed map[*byte]sourceNote
}

// ages takes the notes by their sources. A note's bytes never change. It leaves out those of other programs.
func (s *sourceNotes) ages(notes map[string][]byte, now time.Time) (ages []*wire.SourceAge) {
	s.mu.Lock()
	defer s.mu.Unlock()
	parsed, byName := map[*byte]sourceNote{}, map[string]sourceNote{}
	for name, stored := range notes {
		if len(stored) == 0 {
			continue
		}
		note, isKnown := s.parsed[&stored[0]]
		if !isKnown && json.Unmarshal(stored, &note) != nil {
			note = sourceNote{}
		}
		parsed[&stored[0]], byName[name] = note, note
	}
	s.parsed = parsed
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		note := byName[name]
		age := &wire.SourceAge{Name: name, Kind: "import", AgeMicros: max(0, now.Sub(note.Newest).Microseconds())}
		own, isConnected := strings.CutPrefix(name, connectedPrefix)
		if isConnected {
			age.WaitsFor = awaited(own, byName)
		}
		switch {
		case isConnected && note.Until.After(note.ReadAt):
			age.Name, age.Kind = own, strings.ToValidUTF8(note.Kind, "")
			age.AgeMicros, age.MaxLagMicros = max(0, now.Sub(note.ReadAt).Microseconds()), note.Until.Sub(note.ReadAt).Microseconds()
		case isConnected && len(age.WaitsFor) > 0: // in its first pass
			age.Name, age.Kind, age.AgeMicros = own, note.Kind, 0
		case note.Newest.IsZero():
			continue
		case note.Syncs > 0:
			age.Kind = "sync"
		}
		ages = append(ages, age)
	}
	return ages
}

func (g *gateway) sourceAges() []*wire.SourceAge {
	m, err := g.Follower.Mirror()
	if err != nil {
		return nil
	}
	return g.sources.ages(m.ControlsUnder(token.Permissions, keys.NotePrefix), g.Clock.Now())
}

// reportSources only warns: a closed source is no fault of a node's, and must not stop a restart or an upgrade.
func reportSources(ages []*wire.SourceAge, status *wire.NodeStatus) {
	status.Sources = ages
	for _, source := range ages {
		if source.MaxLagMicros > 0 && source.AgeMicros >= source.MaxLagMicros {
			status.Warnings = append(status.Warnings, fmt.Sprintf(
				"the source %s has not been read whole for its --max-lag, and serves nothing: see to its picket connect", source.Name))
		}
	}
}

var (
	sourceAgeMetric = prometheus.NewDesc("picket_source_age_seconds",
		"Since a connected source's last whole pass began, or since the date of a feed's newest file of permissions.", []string{"source", "kind"}, nil)
	sourceMaxLagMetric = prometheus.NewDesc("picket_source_max_lag_seconds",
		"The age from which a connected source serves nothing.", []string{"source", "kind"}, nil)
)

type sourceMetrics func() []*wire.SourceAge

func (sourceMetrics) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- sourceAgeMetric
	descriptions <- sourceMaxLagMetric
}

func (ages sourceMetrics) Collect(metrics chan<- prometheus.Metric) {
	for _, s := range ages() {
		metrics <- prometheus.MustNewConstMetric(sourceAgeMetric, prometheus.GaugeValue, float64(s.AgeMicros)/1e6, s.Name, s.Kind)
		if s.MaxLagMicros > 0 {
			metrics <- prometheus.MustNewConstMetric(sourceMaxLagMetric, prometheus.GaugeValue, float64(s.MaxLagMicros)/1e6, s.Name, s.Kind)
		}
	}
}
