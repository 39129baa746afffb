package bench

import (
	"fmt"
	"math"
	"slices"
	"time"

	"larkmoor.example/picket/internal/lab/bench/larkmoor"
	"larkmoor.example/picket/internal/lab/bench/model"
)

// aftermath is how long after an event or a fault its effect is measured.
const aftermath = 20 * time.Second

// A Report is all that a run found.
type Report struct {
	Corpus    larkmoor.Config `json:"corpus"`
	Documents int             `json:"documents"`
	Options   Options         `json:"options"`
	Load      *LoadReport     `json:"load,omitempty"`

	Kinds     [larkmoor.Kinds]KindReport `json:"kinds"`
	Stages    []*Stage                   `json:"stages"`
	Costs     []RoleCosts                `json:"costs,omitempty"`
	Event     *EventReport               `json:"event,omitempty"`
	Neighbour *NeighbourReport           `json:"neighbour,omitempty"`
	// Probes has what the plain client's balancer did.
	Probes   []ProbeChange      `json:"probes,omitempty"`
	Failures map[string]Failure `json:"failures,omitempty"`
	Verdict  model.Verdict      `json:"checks"`

	world *larkmoor.World
	reads [][]*model.Answer // by stage
}

// A KindReport describes one kind of user, over all stages.
type KindReport struct {
	Kind           string  `json:"kind"`
	Users          int     `json:"users"`
	MeanPrincipals float64 `json:"mean_principals"`
	MostPrincipals int     `json:"most_principals"`
	model.Quality
}

// A Stage is the timed part of one rate.
type Stage struct {
	Rate  float64   `json:"rate"`
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
	Window
	// Only typed searches have these. No other figure but the usage counts the pastes.
	Queries []QueryReport `json:"queries,omitempty"`
	Pastes  []QueryReport `json:"pastes,omitempty"`
	// Profile is set with Options.Profile.
	Profile *ProfileReport `json:"profile,omitempty"`

	// CPU is that of all nodes, the churn's share included, divided by the reads.
	CPU Millis `json:"cpu_ms"`
	Metering
	// Handshakes are bare TCP handshakes with the gateways' machines, made beside the reads.
	Handshakes Latency `json:"handshakes"`

	// Until acknowledged.
	Revocations  Latency `json:"revocations"`
	Grants       Latency `json:"grants"`
	Puts         Latency `json:"puts"`
	Retractions  Latency `json:"retractions"`
	FoldersMade  Latency `json:"folders_made,omitzero"`
	FoldersMoved Latency `json:"folders_moved,omitzero"`
	// From acknowledged until found.
	GrantsFound   Latency `json:"grant_searchable"`
	VersionsFound Latency `json:"version_searchable"`
}

// An EventReport compares the reads before an event with those in the 20 s after.
type EventReport struct {
	At     time.Time `json:"at"`
	Writes Latency   `json:"writes"`
	Before Window    `json:"before"`
	After  Window    `json:"after"`
	// Partial has the true times of the reads in After that count as failed only because they were partial.
	Partial Latency `json:"partial,omitzero"`
	// Reissues are the puts of a ReissueStorm or a Reindex, and Reissued their documents.
	Reissues Latency         `json:"reissues,omitzero"`
	Reissued int64           `json:"reissued,omitempty"`
	Overload *OverloadReport `json:"overload,omitempty"`
	Leavers  *LeaversReport  `json:"leavers,omitempty"`
	// Zones is set for an event that needs them, and for Outside.
	Zones *ZonesReport `json:"zones,omitempty"`
}

// Answered is the complete answers a second.
func (s *Stage) Answered() float64 {
	return float64(s.All.Count-s.All.Failed) / s.End.Sub(s.Start).Seconds()
}

func (r *run) report(stages []*Stage) *Report {
	report := &Report{Corpus: r.world.Config, Documents: r.world.Documents, Options: r.Options, Stages: stages, Failures: r.failures, world: r.world}
	for _, s := range stages {
		s.Revocations, s.Grants = r.revocations.between(s.Start, s.End), r.grants.between(s.Start, s.End)
		s.Puts, s.Retractions = r.puts.between(s.Start, s.End), r.retractions.between(s.Start, s.End)
		s.GrantsFound, s.VersionsFound = r.grantsFound.between(s.Start, s.End), r.versionsFound.between(s.Start, s.End)
		s.FoldersMade, s.FoldersMoved = r.foldersMade.between(s.Start, s.End), r.foldersMoved.between(s.Start, s.End)
		s.Handshakes = r.handshakes.between(s.Start, s.End)
		if r.isTyped() {
			r.reportQueries(s)
		}
		s.Profile = r.reportProfiles(s)
		report.reads = append(report.reads, r.timedReads(s.Start, s.End))
	}
	if r.balancer != nil {
		report.Probes = r.balancer.probeChanges()
	}
	if r.Costs {
		report.Costs = r.costs()
	}
	if at := r.eventTime; r.Event != "" {
		if r.Event == Outside {
			at = r.onsetOfFault(stages[0])
		}
		report.Event = &EventReport{
			At: at, Writes: r.eventWrites.between(at, stages[0].End),
			Before: r.window(stages[0].Start, at), After: r.window(at, at.Add(aftermath)),
			Reissues: r.reissues.between(at, time.Now()), Reissued: r.reissued.Load(),
		}
		var partial []time.Duration
		for _, a := range r.timedReads(at, at.Add(aftermath)) {
			if a.Outcome == model.Partial {
				partial = append(partial, a.Took)
			}
		}
		report.Event.Partial = summarise(partial)
		if slices.Contains(overloadEvents, r.Event) {
			report.Event.Overload = r.reportOverload(stages[0], report.Event.Before)
		}
		if r.Event == Leavers {
			report.Event.Leavers = r.reportLeavers()
		}
		if r.NeedsZones() || r.Event == Outside {
			report.Event.Zones = r.reportZones(at, stages[0].End)
		}
	}
	if r.ExtraLoad {
		return report
	}
	fmt.Fprintln(r.Progress, "checking the answers")
	began, terms := time.Now(), r.terms()
	terms.Quiet, terms.Formula = r.acknowledged() == r.prepared && r.neighbour == nil, r.formula
	r.history.Check(&r.log, terms, &report.Verdict)
	if n := r.neighbour; n != nil {
		report.Neighbour = n.report(stages[0].Start, stages[len(stages)-1].End)
		r.history.Check(&n.log, terms, &report.Verdict)
	}
	for kind, quality := range r.history.Recall(&r.log, terms, r.RecallSamples, &report.Verdict) {
		report.Kinds[kind] = r.describe(larkmoor.Kind(kind))
		report.Kinds[kind].Quality = quality
	}
	fmt.Fprintf(r.Progress, "checked in %.1f s\n", time.Since(began).Seconds())
	return report
}

func (r *run) describe(kind larkmoor.Kind) KindReport {
	users := r.world.UsersOf(kind)
	k := KindReport{Kind: kind.String(), Users: len(users)}
	for _, user := range users {
		n := r.history.Principals(user, model.Fence(0))
		k.MeanPrincipals += float64(n) / float64(len(users))
		k.MostPrincipals = max(k.MostPrincipals, n)
	}
	return k
}

// Headline is the last stage inside SlowLimit, or the first if there is none.
func (r *Report) Headline() *Stage {
	if last := len(r.Stages) - 1; last > 0 && r.Stages[last].WorstP99 > SlowLimit {
		return r.Stages[last-1]
	}
	return r.Stages[len(r.Stages)-1]
}

// MinRecall is the recall of the worst-served kind that has samples, and NaN if none has.
func (r *Report) MinRecall() float64 {
	least := math.NaN()
	for _, k := range r.Kinds {
		if k.Samples > 0 && (math.IsNaN(least) || k.Recall < least) {
			least = k.Recall
		}
	}
	return least
}
