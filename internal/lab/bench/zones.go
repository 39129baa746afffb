package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/lab/bench/model"
	"larkmoor.example/picket/internal/lab/chaos/command"
	"larkmoor.example/picket/internal/lab/chaos/faults"
	"larkmoor.example/picket/internal/lab/chaos/history"
)

// Events that need a cluster from StartInZones. The others are zonePrefix and a faults.ZoneFault.
const (
	// ZoneAndCrash kills a zone and, halfway through its absence, the permission store's leader, which restarts at once.
	ZoneAndCrash = zonePrefix + "and-crash"
	// ZoneRepaired kills a zone for good, and lasts until the cluster is whole again on spares in the other two.
	ZoneRepaired = zonePrefix + "repaired"
	// Upgrade takes every node to this build, back and forward again, and finalizes.
	Upgrade = faults.Upgrade

	zonePrefix = "zone-"
)

const (
	// zoneDelay is each way, so zones are 2 ms apart.
	zoneDelay = time.Millisecond
	// noticeTime is how long after a zone's failure searches may still fail.
	noticeTime = 2 * time.Second
)

func zoneEvents() (events []string) {
	for _, how := range faults.ZoneFaults {
		events = append(events, zonePrefix+string(how))
	}
	return append(events, ZoneAndCrash, ZoneRepaired, Upgrade)
}

// NeedsZones reports whether the run's event needs a cluster from StartInZones.
func (o *Options) NeedsZones() bool { return slices.Contains(zoneEvents(), o.Event) }

// zones is a temporary cluster in three zones, with a proxy between every two nodes.
type zones struct {
	*faults.Rig
	recorder *history.Recorder
	// sound ends, with the cause, when a node exits by itself or the rig fails.
	sound context.Context
	// target is the zone to strike.
	target int
}

// StartInZones is StartCluster for a cluster in three zones.
func StartInZones(ctx context.Context, binary, parent string, shape faults.Shape, protocol string) (*Cluster, error) {
	if min(shape.Replicas, shape.StoreReplicas, shape.Gateways) < faults.Zones {
		return nil, errors.New("this --event needs three zones, so --replicas, --store-replicas and --gateways are at least 3")
	}
	dir, err := os.MkdirTemp(parent, "picket-bench-")
	if err != nil {
		return nil, err
	}
	sound, abandon := context.WithCancelCause(context.WithoutCancel(ctx))
	z := &zones{sound: sound, recorder: history.NewRecorder(io.Discard, history.Terms{}, func(e *history.Event) {
		if e.Kind == history.Crash {
			abandon(errors.New(e.Message))
		}
	})}
	c := &Cluster{temporary: dir, zones: z}
	shape.Options = faults.InZones(shape.Options)
	if z.Rig, err = faults.Start(ctx, abandon, command.Runner{Binary: binary, Dir: dir, Recorder: z.recorder}, shape, 0); err == nil {
		err = c.connect(ctx, dir, protocol)
	}
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (z *zones) close() error {
	if z.Rig != nil {
		z.Close()
	}
	return errors.Join(z.recorder.Close(nil), context.Cause(z.sound))
}

// prepareZones runs after the load, which the delay between zones would only slow.
func (r *run) prepareZones(ctx context.Context) (err error) {
	if !r.NeedsZones() {
		return nil
	}
	if c, ok := r.system.(*Cluster); ok {
		r.zones = c.zones
	}
	if r.zones == nil {
		return fmt.Errorf("--event %s needs the temporary cluster", r.Event)
	}
	r.zones.SeparateZones(zoneDelay)
	if r.zones.target, err = r.zones.GatherLeaders(ctx); r.SpareLeaders {
		r.zones.target = (r.zones.target + 1) % faults.Zones
	}
	if err == nil && r.Event == ZoneRepaired {
		err = r.zones.AddSparesFor(ctx, r.zones.target)
	}
	return err
}

func (r *run) stageInZones(more context.Context) {
	z := r.zones
	switch r.Event {
	case Upgrade:
		if err := z.RollOut(more); err != nil {
			r.abort(fmt.Errorf("the upgrade failed, or needs a longer --duration: %w", err))
		}
	case ZoneRepaired:
		if err := z.LoseZoneForGood(more, z.target); err != nil {
			r.abort(fmt.Errorf("the repair failed, or needs a longer --duration: %w", err))
		}
	case ZoneAndCrash:
		defer z.StrikeZone(z.target, faults.Killed)()
		clock.Sleep(more, r.PauseFor/2)
		z.CrashLeader(more)
		clock.Sleep(more, r.PauseFor/2)
	default:
		defer z.StrikeZone(z.target, faults.ZoneFault(strings.TrimPrefix(r.Event, zonePrefix)))()
		clock.Sleep(more, r.PauseFor)
	}
	r.eventLasted = time.Since(r.eventTime)
}

// A ZonesReport judges all of a run after its event, the recovery included.
type ZonesReport struct {
	Lasted time.Duration `json:"lasted_ns"`
	// Worst is the worst of the 20 s windows, which begin each second, and WorstAt is how long after the event it begins.
	Worst   Window        `json:"worst_window"`
	WorstAt time.Duration `json:"worst_window_at_ns"`
	// FailedLater counts the reads that were refused or partial, and due more than 2 s after the event.
	FailedLater int `json:"failed_later"`
	// LongestGap is the longest time in which no read was answered.
	LongestGap    Millis  `json:"longest_gap_ms"`
	Revocations   Latency `json:"revocations"`
	VersionsFound Latency `json:"version_searchable"`
}

// onsetOfFault returns when a gateway first failed a handshake, or else the time that the event was given.
func (r *run) onsetOfFault(stage *Stage) time.Time {
	for at := stage.Start; at.Before(stage.End); at = at.Add(time.Second / handshakesASecond) {
		if slices.Contains(r.handshakes.within(at, at.Add(time.Second/handshakesASecond)), forever) {
			return at
		}
	}
	return r.eventTime
}

func (r *run) reportZones(at, end time.Time) *ZonesReport {
	z := &ZonesReport{
		Lasted: r.eventLasted, Worst: r.window(at, at.Add(aftermath)), FailedLater: r.window(at.Add(noticeTime), end).All.Failed,
		LongestGap:  millis(longestGap(r.timedReads(at, end), at, end)),
		Revocations: r.revocations.between(at, end), VersionsFound: r.versionsFound.between(at, end),
	}
	for from := at; !from.Add(aftermath).After(end); from = from.Add(time.Second) {
		if w := r.window(from, from.Add(aftermath)); w.WorstP99 > z.Worst.WorstP99 {
			z.Worst, z.WorstAt = w, from.Sub(at)
		}
	}
	return z
}

func longestGap(reads []*model.Answer, start, end time.Time) (longest time.Duration) {
	answered := []int64{start.UnixNano(), end.UnixNano()}
	for _, a := range reads {
		if waitOf(a) != forever {
			answered = append(answered, min(a.Due+int64(a.Took), end.UnixNano()))
		}
	}
	slices.Sort(answered)
	for i, at := range answered[1:] {
		longest = max(longest, time.Duration(at-answered[i]))
	}
	return longest
}

func (z *ZonesReport) print(w io.Writer) {
	if z.Lasted > 0 {
		fmt.Fprintf(w, "it lasted %v; ", z.Lasted.Round(time.Second))
	}
	fmt.Fprintf(w, "the worst %v began after %v: %s\n", aftermath, z.WorstAt, z.Worst.brief())
	fmt.Fprintf(w, "refused or partial after the first %v: %d; the longest gap between answers: %v ms\n", noticeTime, z.FailedLater, z.LongestGap)
	fmt.Fprintf(w, "the slowest revocation: %v ms; a new version searchable, p99: %v ms\n", z.Revocations.Max, z.VersionsFound.P99)
}
