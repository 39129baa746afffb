package importer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/age"
	"larkmoor.example/picket/internal/ingest/tree"
	"larkmoor.example/picket/internal/schema/feedgate"
)

// Until the upgrade to protocol 9 is finalized, the version store has no gate, and only source versions order a feed's lines.

// dropUndated is drop for such a cluster.
func (l *loader) dropUndated(ctx context.Context, rows map[string]textless, isPreview bool) (outcomes, error) {
	stored, err := catalog{l.session}.Describe(ctx, slices.Sorted(maps.Keys(rows)), false)
	if err != nil || len(stored) == 0 {
		return outcomes{}, err
	}
	mayReturn, err := l.isFinalized(ctx)
	if err != nil {
		return nil, err
	}
	found, plan := outcomes{}, &tree.Plan{}
	for _, doc := range stored {
		id, emptied := doc.GetId(), rows[doc.GetId()].sourceVersion
		switch {
		case emptied != nil && *emptied < doc.GetSourceVersion():
			found[id] = feedgate.Outdated
			continue
		case doc.GetWithdrawn() || doc.GetOrigin() == picketv1.Origin_ORIGIN_FILE:
			found[id] = feedgate.Settled
			continue
		case !mayReturn && doc.SourceVersion != nil:
			return nil, fmt.Errorf("%q has a source_version, and would not come back with its row; run picket upgrade finalize first", id)
		case !doc.GetRetracted():
			found[id] = feedgate.Withdrawn
		}
		file := &picketv1.WithdrawFilesRequest_File{DocumentId: id, Version: doc.GetVersion(), MayReturn: mayReturn}
		if emptied != nil && *emptied > doc.GetSourceVersion() {
			file.SourceVersion = new(*emptied - 1)
		}
		plan.Withdrawals = append(plan.Withdrawals, file)
	}
	if isPreview {
		return found, nil
	}
	return found, l.withdraw(ctx, plan)
}

// undatedStaleError is nil unless such a cluster is given a stale export, whose rows it could not keep from returning.
func (l *loader) undatedStaleError() error {
	if l.input.takesDates || l.export == nil || len(l.stale) == 0 {
		return nil
	}
	err := &age.Error{Outcome: "No document is loaded. Only its withdrawals, deletions and earlier expiries count."}
	for _, name := range slices.Sorted(maps.Keys(l.stale)) {
		err.Stale = append(err.Stale, l.stale[name])
	}
	return err
}

// closeOnlyDocuments applies the deletions and the earlier expiries of such an export.
func (l *loader) closeOnlyDocuments(ctx context.Context) error {
	l.plannedMoves = &tree.Plan{}
	_, err := l.retractDeleted(ctx)
	return errors.Join(err, l.shortenExpiries(ctx))
}
