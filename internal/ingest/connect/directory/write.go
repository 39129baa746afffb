package directory

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/ingest/connect"
	"larkmoor.example/picket/internal/schema/keys"
)

// A membership brings walls as well as grants, so neither adding nor removing one only closes. But a walls-only one does:
//
//  1. Every membership that begins or ends becomes walls-only. Nobody reads more than before the pass.
//  2. Those that end are removed, and those that begin are made full. Nobody reads more than after it.
//
// So a pass may be killed between any two writes, and needs nothing taken down afterwards.

// A plan has the rows that differ.
type plan struct {
	closing, leaving, joining []row
	// lacked has revoked rows that the directory no longer has. They go along with any write, since a pin ends only
	// when its row is still missing after 30 days.
	lacked []row
}

func (st *stored) plan(w *wanted) (p plan) {
	want := func(r row) standing {
		if st.yields(r) {
			return absent
		}
		return w.rows[r]
	}
	for r := range w.rows {
		want, have := want(r), st.rows[r]
		if want != absent && (have == absent || have > want) {
			p.closing = append(p.closing, r)
		}
		if want == full && have != full && !st.pins[r] {
			p.joining = append(p.joining, r)
		}
	}
	for r, have := range st.rows {
		if want(r) != absent {
			continue
		}
		if p.leaving = append(p.leaving, r); have == full {
			p.closing = append(p.closing, r)
		}
	}
	for r, isAskedFor := range st.pins {
		if want(r) == absent && st.rows[r] == absent && isAskedFor {
			p.leaving = append(p.leaving, r)
		} else if want(r) == absent && st.rows[r] == absent {
			p.lacked = append(p.lacked, r)
		}
	}
	for _, rows := range [][]row{p.closing, p.leaving, p.joining} { // the store's own order, with lost grants first
		slices.SortFunc(rows, func(a, b row) int {
			return cmp.Or(strings.Compare(a.member, b.member), strings.Compare(a.group, b.group))
		})
	}
	slices.SortStableFunc(p.closing, func(a, b row) int { return cmp.Compare(st.rows[b], st.rows[a]) })
	return p
}

// write makes the cluster agree with s.wanted.
func (s *Source) write(ctx context.Context, report *connect.Report) (err error) {
	isCurrent := s.stored != nil && s.stored.domain == s.wanted.read.domain
	mustList := !isCurrent || time.Now().After(s.stored.relistAt)
	shares := s.hear(s.config.Name, s.wanted, s.turn.Shares(), s.turn.Now())
	if isCurrent && s.stored.matches != s.wanted { // closings don't wait for a listing
		if _, err := s.close(ctx, report); err != nil {
			return err
		}
		mayKeepOut := len(shares.unread) > 0 && !shares.isAwaited && len(s.stored.openings(s.wanted, s.stored.plan(s.wanted))) > 0
		mustList = mustList || mayKeepOut || s.stored.isOutraced || len(s.stored.newcomers(s.wanted)) > 0
	}
	var l listing
	for ; mustList; mustList = s.stored.isOutraced {
		if l, err = s.listWhileClosing(ctx, isCurrent, report); err != nil {
			return err
		}
		s.stored, isCurrent = l.stored, true
		if _, err := s.close(ctx, report); err != nil {
			return err
		}
	}
	if s.stored.matches != s.wanted {
		if err := s.open(ctx, l, shares, report); err != nil {
			return err
		}
	}
	if report.Waits = s.asked != nil; !report.Waits {
		s.stored.matches = s.wanted
	}
	s.stored.describe(s.wanted, report)
	s.describeJoiners(report)
	return nil
}

// listWhileClosing goes on reading the directory during a listing, which takes minutes in a large cluster.
func (s *Source) listWhileClosing(ctx context.Context, mayClose bool, report *connect.Report) (listing, error) {
	var closed []row
	next := time.Now().Add(s.config.Every)
	l, err := s.list(ctx, func() error {
		before := s.wanted
		if !mayClose || time.Now().Before(next) {
			return nil
		}
		defer func() { next = time.Now().Add(s.config.Every) }()
		if err := s.refresh(ctx); err != nil || s.wanted == before {
			return err
		}
		rows, err := s.close(ctx, report)
		closed = append(closed, rows...)
		return err
	})
	if err != nil {
		return listing{}, err
	}
	for _, r := range closed { // the listing is of an earlier revision
		l.rows[r] = wallsOnly
	}
	return l, nil
}

func (s *Source) close(ctx context.Context, report *connect.Report) ([]row, error) {
	if err := s.stored.checkSame(s.wanted, s.config.MaxRemovals); err != nil {
		return nil, fmt.Errorf("%w. Nothing was changed", err)
	}
	var rows, claims []row
	for _, r := range s.stored.plan(s.wanted).closing {
		if isUser(r.member) && s.stored.rows[r] == absent {
			claims = append(claims, r)
		} else {
			rows = append(rows, r)
		}
	}
	if _, err := s.set(ctx, s.turn.Close, "closing memberships", rows, wallsOnly, report); err != nil {
		return nil, err
	}
	if err := s.unlink(ctx, claims, report); err != nil {
		return nil, err
	}
	claim := func(ctx context.Context, req *picketv1.WritePermissionsRequest) (*picketv1.WritePermissionsResponse, error) {
		return s.turn.Claim(ctx, req, &s.stored.namesNote)
	}
	for some := range slices.Chunk(claims, s.batch) {
		_, err := s.set(ctx, claim, "claiming names", some, wallsOnly, report)
		if s.stored.isOutraced = errors.Is(err, connect.ErrNamesChanged); s.stored.isOutraced {
			break
		} else if err != nil {
			return nil, err
		}
		rows = append(rows, some...)
	}
	return rows, nil
}

// open takes the pass's listing, which is zero if it has made none.
func (s *Source) open(ctx context.Context, l listing, shares hearing, report *connect.Report) (err error) {
	if err := s.stored.checkLosses(s.wanted, s.config.MaxRemovals); err != nil {
		return err
	}
	if l.stored != nil {
		if err := s.name(ctx, l.naming(s.wanted), report); err != nil {
			return err
		}
	}
	p := s.stored.plan(s.wanted)
	due, waiting := s.release(s.stored.openings(s.wanted, p), shares, s.turn.Now())
	if l.stored != nil {
		if err := s.keepOut(ctx, l.shares, shares.unread, due, report); err != nil {
			return err
		}
	}
	isWaiting := func(r row) bool { _, ok := waiting[r]; return ok }
	p.leaving, p.joining = slices.DeleteFunc(p.leaving, isWaiting), slices.DeleteFunc(p.joining, isWaiting)
	if len(p.leaving)+len(p.joining) > 0 {
		p.leaving = append(p.leaving, p.lacked...)
	}
	if report.Counts["removed"], err = s.set(ctx, s.turn.Open, "removing memberships", p.leaving, absent, report); err != nil {
		return err
	}
	if err := s.link(ctx, report); err != nil {
		return err
	}
	report.Counts["added"], err = s.set(ctx, s.turn.Open, "adding memberships", p.joining, full, report)
	return err
}

// name writes as a person would, so that only a person lifts the copies, and no pin holds a record back.
func (s *Source) name(ctx context.Context, n naming, report *connect.Report) error {
	report.Warnings = append(report.Warnings, n.warnings...)
	asAPerson := func(ctx context.Context, req *picketv1.WritePermissionsRequest) (*picketv1.WritePermissionsResponse, error) {
		req.Source, req.RequestId = "", rand.Text() // so a revoked membership still brings its denies
		return connect.Patiently(ctx, s.config.Cluster.WritePermissions, req)
	}
	if _, err := s.send(ctx, asAPerson, "restricting new names", n.closings, false, report); err != nil {
		return err
	}
	var changes []*picketv1.PermissionChange
	for _, rec := range slices.Concat(n.ended, n.begun) {
		changes, s.stored.records[rec] = append(changes, rec.row(s.config.Name).change(full)), true
	}
	for _, rec := range n.dropped {
		removal := rec.row(s.config.Name).change(absent)
		removal.Missing, removal.Source = false, connect.RuleSource // which leaves no pin
		changes = append(changes, removal)
		delete(s.stored.records, rec)
	}
	for _, change := range changes {
		change.Source = cmp.Or(change.Source, keys.ByHand)
	}
	_, err := s.send(ctx, s.turn.Open, "recording names", changes, false, report)
	return err
}

// set returns how many of the rows it has changed.
func (s *Source) set(ctx context.Context, send sender, stage string, rows []row, to standing, report *connect.Report) (changed int, _ error) {
	changes := make([]*picketv1.PermissionChange, len(rows))
	for i, r := range rows {
		changes[i] = r.change(to)
	}
	held, err := s.send(ctx, send, stage, changes, true, report)
	if err != nil {
		return 0, err
	}
	for _, change := range held {
		s.stored.addPin(s.wanted, change.GetChange(), true)
	}
	for _, r := range rows {
		before := s.stored.rows[r]
		switch _, isPinned := s.stored.pins[r]; {
		case to == absent:
			if delete(s.stored.rows, r); isPinned {
				s.stored.pins[r] = false
			}
		case to == wallsOnly:
			s.stored.rows[r] = to
		case !s.stored.pins[r]:
			s.stored.rows[r] = to
			delete(s.stored.pins, r)
		}
		if s.stored.rows[r] != before {
			changed++
		}
	}
	return changed, nil
}

// A sender is one of the turn's ways to write.
type sender func(context.Context, *picketv1.WritePermissionsRequest) (*picketv1.WritePermissionsResponse, error)

func (s *Source) send(
	ctx context.Context, send sender, stage string, changes []*picketv1.PermissionChange, isAuthoritative bool, report *connect.Report,
) (held []*picketv1.HeldChange, _ error) {
	advance := s.config.Progress(stage, len(changes))
	for size := s.batch; len(changes) > 0; {
		size = min(size, len(changes))
		resp, err := send(ctx, &picketv1.WritePermissionsRequest{
			Changes: changes[:size], AllowUnknown: true, KeepWalls: true, Source: connect.RuleSource, Authoritative: isAuthoritative,
		})
		if refusal.ReasonOf(err) == refusal.TooManyWalls && size > 1 {
			size /= 2
			continue
		} else if err != nil {
			return nil, fmt.Errorf("%s: %w", stage, err)
		}
		report.Changed = report.Changed || slices.Contains(resp.GetChanged(), true)
		changes, held = changes[size:], append(held, resp.GetHeld()...)
		advance(size)
	}
	return held, nil
}

// describe adds what the cluster holds back.
func (st *stored) describe(w *wanted, report *connect.Report) {
	for r, isAskedFor := range st.pins {
		if isAskedFor {
			report.Counts["held"]++
			report.CloseMore("somebody has revoked it in Picket, which picket lift undoes", r.group+" member "+r.member)
		}
	}
	if len(st.taken) == 0 {
		return
	}
	for principal, user := range w.users {
		if st.yields(row{principal, user}) {
			report.CloseMore("another directory has an account of that name; --user-attribute can tell them apart", user)
		}
	}
}
