package importer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/age"
	"larkmoor.example/picket/internal/ingest/tree"
	"larkmoor.example/picket/internal/schema/feedmoves"
	"larkmoor.example/picket/internal/schema/keys"
)

// A feed's document is withdrawn if its line has no text, or if a full export lacks it. That is no retraction, so it comes back
// with its line, under the restrictions that it had.

// lastRows is how many of an export's last ids may not all vanish in one night.
const lastRows = 10

// A fullExport says that an import's files have all of their source's documents.
type fullExport struct{ isDryRun, isComplete bool }

// lacking is the documents that an import's feeds no longer give.
type lacking struct {
	// withdrawals has those that are in service.
	withdrawals []*picketv1.WithdrawFilesRequest_File
	// roster is the source's, if the import is a full export, and isMissing has its ids that the export lacks.
	roster    [][]string
	isMissing map[string]bool
	// isGiver has the ids that the lines move from.
	isGiver map[string]bool
	// newcomers is the ids that the roster may lack.
	newcomers []string
}

// feedIDs returns the ids of the lines and rows that have text, in order.
func (l *loader) feedIDs() []string {
	ids := slices.Clone(l.input.ids[:l.input.feedItems])
	return slices.DeleteFunc(ids, func(id string) bool { return id == "" || l.foreign[id] })
}

// findLacking writes nothing. The error that it returns beside its findings is a guard's.
func (l *loader) findLacking(ctx context.Context) (found *lacking, err error) {
	found = &lacking{isMissing: map[string]bool{}, isGiver: map[string]bool{}}
	given := l.feedIDs()
	ids, own := slices.DeleteFunc(slices.Collect(maps.Keys(l.input.bodiless)), func(id string) bool { return l.isOutside("doc:" + id) }), len(given)
	if l.export == nil {
		found.newcomers, err = l.unserved(ctx, given)
	} else if found.roster, err = l.readRoster(ctx); err == nil {
		own = found.compare(given)
		for id := range found.isMissing {
			ids = append(ids, id)
		}
	}
	if err != nil {
		return nil, err
	}
	for _, givers := range l.input.movedFrom {
		for _, id := range givers {
			found.isGiver[id] = true
		}
	}
	slices.Sort(ids)
	ids = slices.DeleteFunc(slices.Compact(ids), func(id string) bool { // moves and deletions see to their own
		_, isDeleted := l.input.deleted.byID[id]
		return isDeleted || found.isGiver[id]
	})
	stored, err := catalog{l.session}.Describe(ctx, ids, false)
	if err != nil {
		return nil, err
	}
	isServed, isFinalized, wouldStayOut := map[string]bool{}, false, ""
	if len(stored) > 0 {
		if isFinalized, err = l.isFinalized(ctx); err != nil {
			return nil, err
		}
	}
	for _, doc := range stored {
		if doc.GetVersion() > 0 && !doc.GetWithdrawn() && doc.GetOrigin() != picketv1.Origin_ORIGIN_FILE {
			// One that is retracted may be so only until a question is answered.
			found.withdrawals = append(found.withdrawals, l.withdrawalOf(doc, isFinalized))
			isServed[doc.GetId()] = !doc.GetRetracted()
			if !isFinalized && doc.SourceVersion != nil {
				wouldStayOut = doc.GetId()
			}
		}
	}
	for _, id := range ids {
		if isServed[id] {
			l.report.Lacking = append(l.report.Lacking, id)
		}
	}
	if wouldStayOut != "" {
		return found, fmt.Errorf("%q has a source_version, and would not come back with its row; run picket upgrade finalize first", wouldStayOut)
	}
	return found, l.guardRemovals(ctx, found, own, len(given))
}

// withdrawalOf lets the same row come back, but none from before a line that has taken its text out.
func (l *loader) withdrawalOf(doc *picketv1.StoredDocument, isFinalized bool) *picketv1.WithdrawFilesRequest_File {
	file := &picketv1.WithdrawFilesRequest_File{DocumentId: doc.GetId(), Version: doc.GetVersion(), MayReturn: isFinalized}
	if emptied := l.input.bodiless[doc.GetId()]; emptied > doc.GetSourceVersion() {
		file.SourceVersion = new(emptied - 1)
	}
	return file
}

// compare fills in isMissing and newcomers, and returns how many ids the roster has.
func (f *lacking) compare(given []string) int {
	for _, page := range f.roster {
		for _, id := range page {
			f.isMissing[id] = true
		}
	}
	own := len(f.isMissing)
	for _, id := range given {
		if !f.isMissing[id] {
			f.newcomers = append(f.newcomers, id)
		}
		delete(f.isMissing, id)
	}
	return own
}

// unserved returns the ids that a named source's import is about to put in service. Any other is on a roster already, or is
// from before there were any.
func (l *loader) unserved(ctx context.Context, ids []string) ([]string, error) {
	if len(ids) == 0 || l.sourceName() == keys.DefaultSource {
		return nil, nil
	}
	if isFinalized, err := l.isFinalized(ctx); !isFinalized { // an earlier gateway denies a confined key its roster
		return nil, err
	}
	stored, err := catalog{l.session}.Describe(ctx, ids, false)
	isKnown := map[string]bool{}
	for _, doc := range stored {
		isKnown[doc.GetId()] = doc.GetVersion() > 0 && !doc.GetPlaceholder() && !doc.GetWithdrawn() ||
			feedmoves.StandingIn(doc).HasEnded() && l.input.movedAt[doc.GetId()] == 0
	}
	return slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return isKnown[id] }), err
}

// guardRemovals refuses what looks like an export that was cut short, or a disk that isn't mounted.
func (l *loader) guardRemovals(ctx context.Context, found *lacking, own, given int) error {
	removals, most := len(l.report.Lacking), removalCap(own, l.maxRemovals)
	switch {
	case l.export != nil && given == 0 && l.maxRemovals == nil:
		return errors.New("the export has no documents; to withdraw all of its source's, pass --max-removals")
	case removals > most:
		return fmt.Errorf("this would withdraw %d of %d documents, such as %q, and the cap is %d; if the export and its files are complete, "+
			"pass --max-removals %[1]d", removals, own, l.report.Lacking[0], most)
	case l.export == nil || l.export.isComplete || l.maxRemovals != nil || removals < lastRows:
		return nil
	}
	end, _, err := l.readRosterPage(ctx, rosterEnd)
	if len(end) == lastRows && !slices.ContainsFunc(end, func(id string) bool { return !slices.Contains(l.report.Lacking, id) }) {
		return fmt.Errorf("the export seems to be cut short: it lacks all of the last %d documents that it had, through %q; "+
			"if it is whole, pass --complete", lastRows, end[lastRows-1])
	}
	return err
}

// staleExport returns an error if the source has loaded later files. Those may have dropped rows that these would bring back.
func (l *loader) staleExport(ctx context.Context) error {
	if l.export == nil {
		return nil
	}
	history, _, err := l.fetchHistory(ctx, l.sourceName())
	if stale := history.Judge(l.feedLoad(l.input.feeds), time.Now()); len(stale) > 0 && err == nil {
		return &age.Error{Stale: stale, Outcome: "No document is loaded. Only its withdrawals, deletions and earlier expiries count."}
	}
	return err
}

// loadFeeds is load, after the withdrawals of what the feeds lack.
func (l *loader) loadFeeds(ctx context.Context) error {
	l.skipForeignLines()
	if len(l.input.feeds) == 0 {
		return l.load(ctx)
	}
	found, refusal := l.findLacking(ctx)
	if found == nil {
		return refusal
	}
	stale := l.staleExport(ctx)
	if l.export != nil && l.export.isDryRun || refusal != nil {
		return errors.Join(refusal, stale)
	} else if stale != nil && !onlyRestricted(stale) {
		return stale
	}
	if err := l.withdraw(ctx, &tree.Plan{Withdrawals: found.withdrawals}); err != nil {
		return err
	}
	if stale != nil {
		l.plannedMoves = &tree.Plan{}
		_, err := l.retractDeleted(ctx)
		return errors.Join(err, l.shortenExpiries(ctx), stale)
	}
	if err := l.enrol(ctx, found.newcomers); err != nil {
		return err
	}
	if err := l.load(ctx); err != nil || l.export == nil {
		return err
	}
	return l.settleRoster(ctx, found)
}

// settleRoster strikes off the missing ids that are out of service by now. It also enrols again any that a run beside this
// one has struck off before this one put them.
func (l *loader) settleRoster(ctx context.Context, found *lacking) (err error) {
	given, now := l.feedIDs(), &lacking{isMissing: map[string]bool{}}
	if now.roster, err = l.readRoster(ctx); err != nil {
		return err
	}
	now.compare(given)
	stored, err := catalog{l.session}.Describe(ctx, slices.Sorted(maps.Keys(found.isMissing)), false)
	if err != nil {
		return err
	}
	late := &tree.Plan{}
	for _, doc := range stored {
		isOut := doc.GetWithdrawn() || doc.GetRetracted() || doc.GetOrigin() == picketv1.Origin_ORIGIN_FILE
		if !isOut && found.isGiver[doc.GetId()] && l.takesMoves { // its move was a repeat, and so has not ended it
			late.Withdrawals, l.report.Lacking = append(late.Withdrawals, l.withdrawalOf(doc, true)), append(l.report.Lacking, doc.GetId())
			isOut = true
		}
		found.isMissing[doc.GetId()] = isOut
	}
	if err := l.withdraw(ctx, late); err != nil {
		return err
	}
	return errors.Join(l.enrol(ctx, now.newcomers), l.strikeOff(ctx, now.roster, found.isMissing),
		l.changeRosterPage(ctx, rosterEnd, func([]string) []string { return given[max(0, len(given)-lastRows):] }))
}
