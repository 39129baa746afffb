package backup

import (
	"context"
	"encoding/json"
	"errors"
	"sync"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
	"larkmoor.example/picket/internal/store/feed"
)

const (
	// clearFor is the longest that the stores may be silent and still count as running. Any release takes longer.
	clearFor = fenceDelay + shipEvery
	// lookPatience is how long a gateway waits for the archive before it counts that as away.
	lookPatience = 3 * time.Second
)

// A lookout decides whether a gateway may answer, given that the archive may have a fence which the stores don't know of.
//
// A gateway is cleared by reading the archive's head and finding its own cluster's. It stays cleared, with or without
// the archive, for as long as the permission store goes on answering. After a break it needs the archive again, unless
// the store still has the leader under which some gateway was cleared, and has not stood still since: then only this
// gateway was away.
type lookout struct {
	mu sync.RWMutex
	// noArchive says that the cluster is known to keep none.
	noArchive  bool
	clearUntil time.Time
	// lookedAt is when the latest look began. fence is what stops the cluster, as of the last look that reached the archive.
	lookedAt time.Time
	fence    error
	// away is why the latest look didn't reach the archive.
	away error
	// lapsedAt is when the store first answered after a break, and unproven says that nothing has vouched for it since.
	lapsedAt time.Time
	unproven bool
	// The store has answered without a break from heardSince to heardAt.
	heardSince, heardAt time.Time
	// wentBackAt is when a store was known to be on hold for writes that only the archive has. An earlier call may have missed that.
	wentBackAt time.Time
}

// isBefore goes by both clocks. The monotonic one stands still with a suspended machine, and the other can be set back.
func isBefore(now, end time.Time) bool { return now.Before(end) && now.Round(0).Before(end.Round(0)) }

// noteArchive takes whether the cluster keeps one. If the gateway has seen that start, a command has just read its head.
func (l *lookout) noteArchive(now time.Time, isKept, knewBefore bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !isKept {
		l.fence = nil
	} else if l.noArchive && knewBefore {
		l.clear(now)
	}
	l.noArchive = !isKept
}

func (l *lookout) clear(asOf time.Time) {
	if until := asOf.Add(clearFor); until.After(l.clearUntil) {
		l.clearUntil, l.lapsedAt, l.unproven = until, time.Time{}, false
	}
}

const unlessReplaced = "See picket status. If no other cluster has been released from that archive, picket archive stop lets this one serve"

// The reasons for which a gateway may not answer.
var (
	errFenced     = errors.New(fenced)
	errMayBeFence = errors.New("the archive's last entry can't be read, and may be a fence. " + unlessReplaced)
	errUnproven   = errors.New("the stores have been down, and the archive, which may have a fence, can't be read. " + unlessReplaced)
	errYetToLook  = errors.New("this gateway has yet to find out whether an archive has fenced the cluster")
)

// noteLook takes the outcome of a look at the archive's head: nil if the cluster may go on, or errFenced, or a failure.
func (l *lookout) noteLook(began, now time.Time, outcome error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if began.Before(l.lookedAt) {
		return
	}
	l.lookedAt, l.away = began, nil
	switch _, isUnreadable := errors.AsType[unreadableHeadError](outcome); {
	case outcome == nil:
		l.fence = nil
		// A slow answer is as good as a new one only if the site hasn't stood still since it was asked for.
		if l.clear(began); !began.Before(l.heardSince) && isBefore(now, l.heardAt.Add(clearFor)) {
			l.clear(now)
		}
	case errors.Is(outcome, errFenced):
		l.fence = outcome
	case isUnreadable:
		l.fence = errMayBeFence
	default:
		l.away = outcome
	}
}

// noteStore takes an answer of the permission store, and whether a gateway has been cleared under its present leader.
// It reports whether this one is cleared.
func (l *lookout) noteStore(asked, now time.Time, isVouched bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !isBefore(now, l.heardAt.Add(clearFor)) {
		l.heardSince = now
	}
	if l.heardAt = now; !isBefore(now, l.clearUntil) {
		if l.lapsedAt.IsZero() {
			l.lapsedAt = now
		}
		isAway := l.away != nil && now.Sub(l.lookedAt) < lookPatience || now.Sub(l.lapsedAt) >= lookPatience
		if l.unproven = isAway; !isAway || !isVouched {
			return false
		}
	}
	l.clear(asked)
	return l.fence == nil
}

func (l *lookout) noteWentBack(now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.wentBackAt = now
}

// checkSince refuses a call that may have taken its snapshot before the hold.
func (l *lookout) checkSince(arrived time.Time) error {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if arrived.Before(l.wentBackAt) {
		return feed.ErrWentBack
	}
	return nil
}

func (l *lookout) check(now time.Time) error {
	l.mu.RLock()
	defer l.mu.RUnlock()
	switch {
	case l.noArchive:
		return nil
	case l.fence != nil || isBefore(now, l.clearUntil):
		return l.fence
	case l.unproven:
		return errUnproven
	}
	return errYetToLook
}

// MayAnswer returns an error if the gateway must answer no read and acknowledge no write, since the archive has
// fenced the cluster or may have. It waits for a look that is under way. arrived is when the call came.
func (a *Agent) MayAnswer(ctx context.Context, arrived time.Time) error {
	for began := time.Now(); ; {
		switch err := a.lookout.check(time.Now()); {
		case err == nil:
			return a.lookout.checkSince(arrived)
		case !errors.Is(err, errYetToLook):
			return refusal.Unavailable(refusal.Held, "%v", err)
		case time.Since(began) > clearFor || !clock.Sleep(ctx, shipEvery/100):
			return refusal.Unavailable(refusal.CatchingUp, "%v", err)
		}
	}
}

// A clearance names a leader of the permission store under which a gateway was cleared. It is kept under keys.ArchiveClearedKey.
type clearance struct {
	History uint64 `json:"history"`
	Term    uint64 `json:"term"`
	// StoodStill is the latest standstill under that leader that a replica has told of. A later one ends the clearance.
	StoodStill int64 `json:"stood_still,omitempty"`
}

// readClearance returns the one that is stored, if any, and one for the present leader.
func readClearance(ctx context.Context, permissions *store.Client) (stored, present clearance, _ error) {
	found, err := readFenced(ctx, permissions, keys.ArchiveClearedKey)
	if err != nil {
		return stored, present, err
	}
	return clearancesIn(found)
}

func clearancesIn(found *wire.GetResponse) (stored, present clearance, err error) {
	for _, op := range found.Ops {
		err = json.Unmarshal(op.Value, &stored)
	}
	present = clearance{History: found.Position.GetPoint().GetHistory(), Term: found.Position.GetTerm(), StoodStill: found.StoodStill}
	if stored.History == present.History && stored.Term == present.Term {
		present.StoodStill = max(present.StoodStill, stored.StoodStill) // each replica tells only of its own
	}
	return stored, present, err
}

// mayKeepArchive takes the permission store's answer for keys.ArchiveClearedKey. Release 0.3.0 keeps an archive without
// a clearance, so under its protocol the lack of one proves nothing.
func mayKeepArchive(found *wire.GetResponse) bool {
	stored, present, err := clearancesIn(found)
	return err != nil || token.SameOrigin(stored.History, present.History) || found.Position.ProtocolInForce() == archiveProtocol
}

func (c clearance) save(ctx context.Context, s *operator.Session, author string) error {
	_, err := s.Write(ctx, token.Permissions, operator.Write{Author: author, Entries: []*wire.RawWrite_Entry{jsonEntry(keys.ArchiveClearedKey, c)}})
	return err
}

// watchStore tells the lookout that the permission store runs, and vouches for each new leader while the gateway is cleared.
func (a *archiving) watchStore(ctx context.Context) {
	for pause := time.Duration(0); clock.Sleep(ctx, pause); pause = shipEvery / 4 {
		asked := time.Now()
		stored, present, err := readClearance(ctx, a.Readers[token.Permissions])
		if err != nil {
			continue
		}
		if a.lookout.noteStore(asked, time.Now(), stored == present) && stored != present {
			brief, cancel := context.WithTimeout(ctx, shipEvery)
			_ = present.save(brief, a.Session, a.Name) // the next turn tries again
			cancel()
		}
	}
}

// watchArchive looks for the fence whenever nothing else has, as when the shipper waits for a store or for content.
func (a *archiving) watchArchive(ctx context.Context) {
	for clock.Sleep(ctx, shipEvery/2) {
		if last := a.lastLook.Load(); last != nil && time.Since(*last) > shipEvery*3/2 {
			_, _ = a.readHead(ctx) // the lookout has the outcome
		}
	}
}
