package loading

import (
	"cmp"
	"context"
	"time"

	"connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/feedgate"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// Package feedgate has the rules that every change by a feed passes. This file gives it a request, and says what it decides.

func datesFeeds(resp *wire.GetResponse) bool {
	return resp.GetPosition().ProtocolInForce() >= wire.MendsProtocol
}

// readGate returns nil if the store has no gate yet. It refuses a date in the future, which would outdate every later file.
func (s Service) readGate(ctx context.Context, source string, date *picketv1.FeedDate, stored records) (*feedgate.Gate, error) {
	if !stored.datesFeeds && date != nil {
		return nil, refusal.New(connect.CodeFailedPrecondition, refusal.NotUpgraded,
			"a load's date is refused until the upgrade is finished: run picket upgrade finalize")
	} else if !stored.datesFeeds {
		return nil, nil
	}
	now := time.Now().UnixMicro()
	if s.Now != nil { // a date stays with its document, so this gateway's clock may not set it
		now = cmp.Or(s.Now(), now)
	}
	gate := &feedgate.Gate{FeedLoad: &wire.FeedLoad{Source: cmp.Or(source, keys.DefaultSource), Stale: stored.stale}}
	if date == nil {
		gate.At, gate.Undated = now, true
		return gate, nil
	}
	gate.At, gate.ExportAt, gate.RepeatsAt = date.GetAt(), date.GetExportAt(), min(date.GetRepeatsAt(), date.GetAt())
	gate.Rows, gate.Vouched, gate.Replaced = date.GetRows(), date.GetVouched(), date.GetReplaced()
	if max(gate.At, gate.ExportAt) > now+wrongClock.Microseconds() {
		return nil, refusal.Invalid("the load is dated over %v after the cluster's time; is its machine's clock right?", wrongClock)
	}
	found, err := s.Backend.Read(ctx, &wire.GetRequest{Keys: [][]byte{keys.Under(keys.ExportedAtPrefix, gate.Source)}})
	for _, op := range found.GetOps() {
		gate.ExportedAt = keys.ParseExportedAt(op.GetValue())
	}
	return gate, err
}

// wrongClock is how far ahead a load's date may be.
const wrongClock = time.Hour

// isStale reports whether the line may be older than its source's last word about the id's expiry. A stale batch may be, since
// a catch-up doesn't bring the dates of lines that changed nothing.
func (l *load) isStale() bool {
	isExport := l.stored.gate != nil && l.stored.gate.ExportAt != 0
	return l.order != feedgate.Latest || l.stored.stale && !isExport
}

// skipLate makes no version of a line that the gate keeps out. Its proof counts only if the stored version is known to
// be the later, as it does for a line with a lower source_version.
func (l *load) skipLate() step {
	if l.order != feedgate.Earlier {
		l.put.Proof = nil
	}
	l.outcome.ExpiryKept = l.outcome.Stale
	l.outcome.Stale = l.outcome.Stale || l.stored.gate.Undated // the only sign that such a caller may know
	l.outcome.DatedEarlier, l.outcome.MayBeEarlier = l.order == feedgate.Earlier, l.order == feedgate.MaybeEarlier
	return l.skip(picketv1.LoadOutcome_KIND_OUTDATED)
}

// withdrawRows leaves the decision to the store, so that no other write to a row can make the others wait.
func (s Service) withdrawRows(ctx context.Context, req *picketv1.WithdrawFilesRequest) (*picketv1.WithdrawFilesResponse, error) {
	cmd, resp := &wire.VersionCommand{}, &picketv1.WithdrawFilesResponse{}
	var ids []string
	for _, row := range req.GetRows() {
		ids = append(ids, row.GetDocumentId())
		cmd.Rows = append(cmd.Rows, &wire.FeedRow{Id: row.GetDocumentId(), Kind: wire.FeedRow_Kind(row.GetKind()), SourceVersion: row.SourceVersion})
	}
	stored, err := s.readDocuments(ctx, ids)
	if err != nil {
		return nil, err
	}
	stored.stale = req.GetStale()
	gate, err := s.readGate(ctx, req.GetSource(), req.GetDate(), stored)
	if err != nil {
		return nil, err
	}
	cmd.Feed, resp.ExportedAt = gate.FeedLoad, gate.ExportedAt
	for _, row := range cmd.Rows {
		outcome := gate.Judge(stored.of[row.Id], row)
		if resp.Outcomes = append(resp.Outcomes, outcome); outcome != feedgate.Withdrawn {
			delete(stored.of, row.Id)
		}
	}
	if req.GetPreview() {
		return resp, nil
	}
	if cmd.Notes, err = s.makeSketches(ctx, stored); err != nil {
		return nil, err
	}
	resp.Token, err = s.Backend.Write(ctx, req, cmd)
	return resp, err
}
