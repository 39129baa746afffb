package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"larkmoor.example/picket/internal/archive"
	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
)

const (
	// takeOverAfter is how long the first gateway lets an archive's log, or a standby, stand still. Each later one
	// waits takeOverStep more, so that they seldom race.
	takeOverAfter, takeOverStep = 3 * time.Second, 500 * time.Millisecond
	// lagWarning is the lag that picket status warns of.
	lagWarning = 10 * time.Second
)

// An Agent is a gateway's part in the archive. In a cluster that has one, it watches for the fence, and ships the
// changes unless another gateway does. In a standby, it replays them unless another does.
//
// It runs on gateways since they alone may read content, and can check its seals.
type Agent struct {
	Name, DataDir string
	Cluster       *cluster.Live
	Keys          *cluster.Keyring
	// Readers are the gateway's own clients of the stores, which the agent only reads from.
	Readers [2]*store.Client
	Clock   clock.Clock
	Log     *slog.Logger
	// Instructed is called, perhaps often, once the version store has said whether the cluster keeps an archive.
	Instructed func()

	lookout lookout
	// beingTold has the keys of the stopped archives that are being told so.
	beingTold sync.Map
	// state is nil unless the cluster has an archive, or is a standby.
	state           atomic.Pointer[agentState]
	snapshotProblem atomic.Pointer[error]
}

type agentState struct {
	// subject is the archive or the standby, in words.
	subject string
	// completeUntil is the time before which it has every write, in microseconds since 1970.
	completeUntil int64
	// since is when this gateway first knew that. Its monotonic reading keeps a clock that is behind from hiding a lag.
	since   time.Time
	owed    int
	problem error
	// isUnread says that this gateway has yet to read the archive, so that completeUntil is only when it began to try.
	isUnread  bool
	isStandby bool
}

func (a *Agent) unreadState(subject string) *agentState {
	return &agentState{subject: subject, completeUntil: a.Clock.Now().UnixMicro(), since: time.Now(), isUnread: true}
}

// noteProgress takes the state of an archive that has been read, or of a standby.
func (a *Agent) noteProgress(state agentState) {
	state.since = time.Now()
	if last := a.state.Load(); last != nil && last.completeUntil == state.completeUntil {
		state.since = last.since
	}
	a.state.Store(&state)
}

func (a *Agent) lag() time.Duration {
	state := a.state.Load()
	if state == nil {
		return 0
	}
	lag := max(time.Since(state.since), a.Clock.Now().Sub(time.UnixMicro(state.completeUntil)))
	if state.isUnread && (state.problem != nil || lag > lagWarning) { // so a restart clears no alert
		return a.Clock.Now().Sub(time.Unix(0, 0))
	}
	return lag
}

func (a *Agent) snapshotFailure() error {
	if err := a.snapshotProblem.Load(); err != nil {
		return *err
	}
	return nil
}

// Register adds the agent's metrics.
func (a *Agent) Register(metrics prometheus.Registerer) {
	promauto.With(metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "picket_archive_lag_seconds",
		Help: "Age of the oldest write that the archive, or this standby, may lack. 0 with neither.",
	}, func() float64 { return a.lag().Seconds() })
	promauto.With(metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "picket_archive_warnings",
		Help: "Warnings about the archive, or this standby, that picket status has from this gateway.",
	}, func() float64 { return float64(len(a.Status().Warnings)) })
}

// Status returns what the agent adds to its gateway's. It has only warnings, since no restart needs to wait for an archive.
func (a *Agent) Status() *wire.NodeStatus {
	state, lag := a.state.Load(), a.lag()
	if state == nil {
		return &wire.NodeStatus{}
	}
	status := &wire.NodeStatus{Archive: state.subject, ArchiveLagMicros: lag.Microseconds()}
	warn := func(format string, args ...any) {
		status.Warnings = append(status.Warnings, state.subject+fmt.Sprintf(format, args...))
	}
	lacking := "the writes since " + trail.FormatTime(state.completeUntil)
	if state.isUnread {
		lacking = "any write, for this gateway has not read it since its start"
	}
	if state.problem != nil {
		warn(" lags, and may lack %s: %s", lacking, refusal.Message(state.problem))
	} else if lag > lagWarning {
		warn(" lags, and may lack %s", lacking)
	}
	if state.owed > 0 {
		warn(" lacks the content of %d documents, which no index node has sent yet", state.owed)
	}
	if err := a.snapshotFailure(); err != nil {
		warn(" is overdue for a snapshot, or for deleting old ones: %s", refusal.Message(err))
	}
	return status
}

// AsStandby returns what to add to the status of a gateway that a standby's hold alone keeps from being ready, if that standby
// keeps up. Nothing is wrong with such a gateway, so a rolling restart may go on. Its /readyz still keeps clients away.
func (a *Agent) AsStandby(own *wire.NodeStatus) *wire.NodeStatus {
	state := a.state.Load()
	if state == nil || !state.isStandby || state.problem != nil || a.lag() > lagWarning || !strings.Contains(own.Problem, standbyHold) {
		return &wire.NodeStatus{}
	}
	return &wire.NodeStatus{Ready: true, Problem: "it is a standby's, and serves nothing until picket release"}
}

// Run works until ctx ends. It starts its work again whenever its instructions change.
func (a *Agent) Run(ctx context.Context) {
	_ = os.RemoveAll(filepath.Join(a.DataDir, scratchFolder)) // a crash may have left it, and it only takes room
	var raising sync.WaitGroup
	raising.Go(func() { a.raiseOldData(ctx) })
	defer raising.Wait()
	var current []byte
	stop := func() {}
	defer func() { stop() }()
	var isInstructed, wasKept bool
	for pause := time.Duration(0); clock.Sleep(ctx, pause); {
		found, err := getFenced(ctx, a.Readers[token.Versions], &wire.GetRequest{
			Keys: [][]byte{keys.ArchiveKey, keys.ArchiveSourceKey}, Prefixes: [][]byte{keys.ArchiveUntoldPrefix},
		})
		if pause = shipEvery; err != nil {
			if pause = shipEvery / 20; !isInstructed {
				a.askOtherStore(ctx)
			}
			continue
		}
		found.Ops = a.tellStoppedArchives(ctx, found.Ops, !isInstructed)
		if instructions, work := a.workFor(found.Ops); !bytes.Equal(instructions, current) {
			stop()
			current, stop = instructions, a.start(ctx, work)
		}
		isKept := slices.ContainsFunc(found.Ops, func(op *wire.Op) bool { return bytes.Equal(op.Key, keys.ArchiveKey) })
		a.lookout.noteArchive(time.Now(), isKept, isInstructed)
		isInstructed = true
		if a.Instructed(); wasKept && !isKept {
			a.dropClearance(ctx)
		}
		wasKept = isKept
	}
}

// dropClearance deletes the one that this gateway may have saved again after picket archive stop.
func (a *Agent) dropClearance(ctx context.Context) {
	s := operator.NewSession(a.Cluster, a.Keys, io.Discard)
	defer s.Close()
	w := deletion(keys.ArchiveClearedKey)
	w.Author = a.Name
	if _, err := s.Write(ctx, token.Permissions, w); err != nil && ctx.Err() == nil {
		a.Log.Warn("the permission store may still say that the cluster keeps an archive", "cause", err)
	}
}

// askOtherStore lets a gateway that starts without the version store take revocations, if the cluster keeps no archive.
func (a *Agent) askOtherStore(ctx context.Context) {
	if found, err := readFenced(ctx, a.Readers[token.Permissions], keys.ArchiveClearedKey); err == nil {
		a.lookout.noteArchive(time.Now(), mayKeepArchive(found), false)
	}
}

func readFenced(ctx context.Context, from *store.Client, wanted ...[]byte) (*wire.GetResponse, error) {
	return getFenced(ctx, from, &wire.GetRequest{Keys: wanted})
}

// getFenced takes a fence, since a replica that has just started may not have applied the records again yet.
func getFenced(ctx context.Context, from *store.Client, req *wire.GetRequest) (*wire.GetResponse, error) {
	at, err := from.Fence(ctx)
	if err != nil {
		return nil, err
	}
	req.AtLeast = at.Revision
	return from.Get(ctx, req)
}

func (a *Agent) workFor(records []*wire.Op) (instructions []byte, work func(context.Context, *operator.Session)) {
	for _, record := range records {
		if bytes.Equal(record.Key, keys.ArchiveKey) {
			return record.Value, func(ctx context.Context, s *operator.Session) { a.keepArchive(ctx, s, record.Value) }
		}
		if src := new(source); json.Unmarshal(record.Value, src) == nil && src.Standby {
			return src.Access, func(ctx context.Context, s *operator.Session) { a.keepStandby(ctx, s, src) }
		}
	}
	return nil, nil
}

func (a *Agent) start(ctx context.Context, work func(context.Context, *operator.Session)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var worker sync.WaitGroup
	if work != nil {
		worker.Go(func() {
			s := operator.NewSession(a.Cluster, a.Keys, io.Discard)
			defer s.Close()
			work(ctx, s)
		})
	}
	return func() {
		cancel()
		worker.Wait()
		a.state.Store(nil)
		a.snapshotProblem.Store(nil)
	}
}

// fail notes why the archive or the standby isn't moving, until it next does.
func (a *Agent) fail(ctx context.Context, err error) {
	state := a.state.Load()
	if err == nil || state == nil || ctx.Err() != nil {
		return
	}
	if state.problem == nil {
		a.Log.Warn("the archive will be tried again", "cause", err)
	}
	failed := *state
	failed.problem = err
	a.state.Store(&failed)
}

// mayTakeOver reports whether it is this gateway's turn, after a silence of the one that did the work.
func (a *Agent) mayTakeOver(lastHeard time.Time) bool {
	rank := slices.Index(cluster.Names(a.Cluster.Config().ByRole(cluster.Gateway)), a.Name)
	return time.Since(lastHeard) >= takeOverAfter+time.Duration(min(rank, 4))*takeOverStep
}

// archiving is an agent's work on one archive.
type archiving struct {
	*Agent
	*operator.Session
	settings archive.Settings
	log      archiveLog
	// cluster is a history of this cluster's version store.
	cluster uint64
	// head is the last entry that is known, and heard is when it was first seen.
	head  atomic.Pointer[wire.ArchiveEntry]
	heard time.Time
	// lastLook is when the head was last asked for. It is nil until the log is open.
	lastLook atomic.Pointer[time.Time]
	// isShut says that both stores know of the fence, and refuse all that they must.
	isShut atomic.Bool
	// isCompared says that the stores have been compared with the archive, which comes before this gateway's first answer.
	isCompared atomic.Bool
	// yielded has when each request to yield was first seen.
	yielded map[string]time.Time

	background sync.WaitGroup
	// tending is held during the work on snapshots, and guards the rest.
	tending               sync.Mutex
	tendAt                time.Time
	tendedStart, prunedTo uint64
	// unsound has the damage that has been found in snapshots, by their numbers.
	unsound map[uint64]error
}

func (a *Agent) keepArchive(ctx context.Context, s *operator.Session, record []byte) {
	work := &archiving{Agent: a, Session: s, yielded: map[string]time.Time{}, unsound: map[uint64]error{}}
	defer work.background.Wait()
	err := json.Unmarshal(record, &work.settings)
	a.state.Store(a.unreadState(work.subject()))
	a.fail(ctx, err)
	work.background.Go(func() { work.watchStore(ctx) })
	work.background.Go(func() { work.watchArchive(ctx) })
	for pause := time.Duration(0); err == nil && clock.Sleep(ctx, pause); pause = shipEvery {
		a.fail(ctx, work.round(ctx))
	}
}

func (a *archiving) subject() string { return "the archive at " + a.settings.URL }

// round returns only once this gateway doesn't ship.
func (a *archiving) round(ctx context.Context) error {
	if a.cluster == 0 {
		at, err := a.Fence(ctx, token.Versions)
		if err != nil {
			return err
		}
		a.cluster = at.History
	}
	if err := a.look(ctx); err != nil {
		return err
	}
	head := a.head.Load()
	if !token.SameOrigin(head.Cluster, a.cluster) {
		a.state.Store(nil)
		err := shut(ctx, a.Session, fenced)
		if err == nil {
			a.isShut.Store(true)
		}
		return err
	}
	if head.Writer == a.Name || a.mayTakeOver(a.heard) {
		return a.ship(ctx)
	}
	return nil
}

// look learns the log's head.
func (a *archiving) look(ctx context.Context) (err error) {
	if a.log.Archive == nil {
		began := time.Now()
		if a.log, err = openSealed(ctx, a.Session, a.settings.Access); err != nil {
			a.lookout.noteLook(began, time.Now(), err)
			return err
		}
	}
	head, err := a.readHead(ctx)
	if err == nil && head != a.head.Load() {
		a.noteHead(head)
	}
	return err
}

// readHead also tells the lookout. It is safe for concurrent use.
func (a *archiving) readHead(ctx context.Context) (*wire.ArchiveEntry, error) {
	began := time.Now()
	a.lastLook.Store(&began)
	head, err := a.log.head(ctx, a.head.Load())
	if errors.Is(err, archive.ErrMissing) { // the archive has gone back, and the stores can tell it the rest again
		head, err = a.log.head(ctx, nil)
	}
	outcome := err
	if err == nil && !token.SameOrigin(head.Cluster, a.cluster) && !a.isShut.Load() {
		outcome = errFenced
	} else if err == nil && !a.isCompared.Load() {
		outcome = a.holdIfAhead(ctx, head)
		a.isCompared.Store(outcome == nil)
	}
	a.lookout.noteLook(began, time.Now(), outcome)
	return head, err
}

func (a *archiving) noteHead(head *wire.ArchiveEntry) {
	a.head.Store(head)
	if a.heard = time.Now(); head.Kind == wire.ArchiveEntry_KIND_CLAIM { // no gateway ships yet
		a.heard = a.heard.Add(-takeOverAfter)
	}
	if head.Writer != a.Name { // snapshots are the shipper's to worry about
		a.snapshotProblem.Store(nil)
	}
	a.noteProgress(agentState{subject: a.subject(), completeUntil: head.CompleteUntil, owed: countOwed(head)})
}
