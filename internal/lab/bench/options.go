package bench

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"larkmoor.example/picket/client"
	"larkmoor.example/picket/internal/lab/bench/larkmoor"
	"larkmoor.example/picket/internal/lab/bench/model"
)

// Options shape a run.
type Options struct {
	// Rates are reads a second. Each is a stage, and a stage past SlowLimit is the last.
	Rates []float64 `json:"rates"`
	// Each stage has a warm-up, which is checked but not timed.
	Warmup   time.Duration `json:"warmup_ns"`
	Duration time.Duration `json:"duration_ns"`
	// Client is GoClient or PlainClient.
	Client string `json:"client"`
	// Op is "search", "get" or "floor".
	Op string `json:"op"`
	// By is what a search sends: "vector", "text" or "both".
	By     string            `json:"by"`
	Limit  int               `json:"limit"`
	Filter map[string]string `json:"filter,omitempty"`
	Ranges []larkmoor.Range  `json:"ranges,omitempty"`

	// Changes a second. With none, nothing is written during the run. Only claims have folders that change.
	PermissionRate float64 `json:"permission_rate"`
	DocumentRate   float64 `json:"document_rate"`
	FolderRate     float64 `json:"folder_rate"`
	// Event, if set, happens EventAt after the warm-up.
	Event   string        `json:"event,omitempty"`
	EventAt time.Duration `json:"event_at_ns,omitempty"`
	// Pause names the nodes that stop at the event, for PauseFor. A zone fails for as long, and the overloadEvents last as long.
	Pause    []string      `json:"pause,omitempty"`
	PauseFor time.Duration `json:"pause_for_ns,omitempty"`
	// Disposable says that no other run will use the cluster, so that a Reindex may put every document.
	Disposable bool `json:"-"`
	// SpareLeaders has a zone with neither store's leader fail, in place of one with both.
	SpareLeaders bool `json:"spare_leaders,omitempty"`
	// Neighbour lists the kinds of noise that a second key makes throughout. See NoiseKinds.
	Neighbour []string `json:"neighbour,omitempty"`

	// Paste lists the kinds of pasting beside typed searches. See PasteKinds.
	Paste []string `json:"paste,omitempty"`

	// SearchBox has a tenth of the typed searches ask for a count and two facets, a tenth for a sort, and gives a tenth
	// each a typo and operators.
	SearchBox bool `json:"search_box,omitempty"`

	// ExtraLoad makes a run that only reads, beside one on another machine. It can't know what that one
	// writes, so it checks nothing.
	ExtraLoad bool `json:"extra_load,omitempty"`

	// Profile has each search ask for its profile, to report its rounds to the index and where its time went.
	// That adds about 150 bytes to an answer, which clients don't get, so it is off unless asked for (journal/one-loop.md).
	Profile bool `json:"profile,omitempty"`

	// Costs meters the cluster idle, with only reads and with only writes too, to tell what a read and a write each cost.
	Costs bool `json:"costs,omitempty"`

	RecallSamples int       `json:"recall_samples"`
	Progress      io.Writer `json:"-"`
}

// DefaultOptions is Larkmoor's peak.
func DefaultOptions() Options {
	return Options{
		Rates: []float64{3000}, Warmup: 5 * time.Second, Duration: 30 * time.Second, Op: "search", Limit: 10,
		By: model.ByVector, Client: GoClient,
		PermissionRate: 500, DocumentRate: 200, FolderRate: 200,
		EventAt: 10 * time.Second, PauseFor: 10 * time.Second, RecallSamples: 200, Progress: io.Discard,
	}
}

// maxResults bounds the log of answers, which takes 24 bytes a result.
const maxResults = 500e6

// Validate names the flag that is wrong.
func (o *Options) Validate() error {
	within := func(v, least, most float64) bool { return v >= least && v <= most }
	switch {
	case len(o.Rates) == 0 || slices.ContainsFunc(o.Rates, func(rate float64) bool { return !within(rate, 1, 1e6) }):
		return errors.New("--rate takes numbers from 1 to 1000000")
	case !within(o.PermissionRate, 0, 1e5) || !within(o.DocumentRate, 0, 1e5) || !within(o.FolderRate, 0, 1e5):
		return errors.New("--permission-rate, --document-rate and --folder-rate take a number from 0 to 100000")
	case o.ExtraLoad && (o.Event != "" || len(o.Neighbour) > 0 || o.Op == "get"):
		return errors.New("--extra-load only searches, so it takes no --event, --neighbour or --op get")
	case o.Duration < time.Second || o.Warmup < 0:
		return errors.New("--duration is at least 1s, and --warmup at least 0s")
	case o.Op != "search" && o.Op != "get" && o.Op != "floor":
		return fmt.Errorf("--op is search, get or floor, not %q", o.Op)
	case o.By != model.ByVector && o.By != model.ByText && o.By != model.ByBoth:
		return fmt.Errorf("--by is vector, text or both, not %q", o.By)
	case slices.ContainsFunc(o.Paste, func(kind string) bool { return !slices.Contains(PasteKinds, kind) }):
		return fmt.Errorf("--paste takes any of %v, not %q", PasteKinds, o.Paste)
	case o.Limit < 1 || o.Limit > 1000:
		return errors.New("--limit is from 1 to 1000")
	case o.RecallSamples < 0 || o.RecallSamples > 10_000:
		return errors.New("--recall-samples is from 0 to 10000")
	case slices.Max(o.Rates)*(o.Warmup+o.Duration).Seconds()*float64(o.Limit+5) > maxResults:
		return errors.New("too many answers to hold until the checks: lower --rate, --duration or --limit")
	}
	return errors.Join(o.validateEvent(), o.validateOverload(), o.validateFilter(), o.validateNeighbour())
}

// terms returns what every search of a run has in common.
func (o *Options) terms() model.Terms {
	return model.Terms{Filter: o.Filter, Ranges: o.Ranges, By: o.By, SearchBox: o.SearchBox}
}

func (o *Options) validateNeighbour() error {
	for _, kind := range o.Neighbour {
		if !slices.Contains(NoiseKinds(), kind) {
			return fmt.Errorf("--neighbour takes any of %v, not %q", NoiseKinds(), kind)
		}
	}
	return nil
}

func (o *Options) validateEvent() error {
	switch {
	case len(o.Pause) > 0 && (o.Event == "" || o.PauseFor <= 0):
		return errors.New("--pause needs an --event, and a --pause-for above 0s")
	case o.Event == "":
		return nil
	case !slices.Contains(Events, o.Event):
		return fmt.Errorf("--event is one of %v, not %q", Events, o.Event)
	case len(o.Rates) > 1 || o.EventAt < 0 || o.EventAt >= o.Duration:
		return errors.New("--event needs one --rate, and an --event-at within --duration")
	}
	return nil
}

// whereOf returns ranges as a search has them.
func whereOf(ranges []larkmoor.Range) client.Where {
	where := client.Where{}
	for _, r := range ranges {
		where[r.Key] = client.Between(r.First, r.Last)
	}
	return where
}

func (o *Options) validateFilter() error {
	if len(whereOf(o.Ranges)) < len(o.Ranges) {
		return errors.New("--range names a key twice")
	}
	for key, value := range o.Filter {
		if !slices.Contains(map[string][]string{"line": larkmoor.Lines, "year": larkmoor.Years}[key], value) {
			return fmt.Errorf("--filter %s=%s matches nothing: line is one of %v, and year one of %v", key, value, larkmoor.Lines, larkmoor.Years)
		}
	}
	return nil
}
