package importer

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/roster"
	"larkmoor.example/picket/internal/schema/feedgate"
	"larkmoor.example/picket/internal/schema/feedmoves"
	"larkmoor.example/picket/internal/schema/keys"
)

// A feed's document is withdrawn if its line has no text, or if a full export lacks it. That is no retraction, so it comes back
// with its line, under the restrictions that it had. The importer only names those ids, and the version store decides.

// lastRows is how many of an export's last ids may not all vanish in one night.
const lastRows = 10

// A fullExport says that an import's files have all of their source's documents.
type fullExport struct{ isDryRun, isComplete bool }

// A textless is an id's line without text. The zero one stands for a line that a full export lacks.
type textless struct {
	file          string
	sourceVersion *uint64
}

// outcomes says what has become of some textless rows, by their ids.
type outcomes map[string]feedgate.Outcome

func (o outcomes) those(wanted feedgate.Outcome) (ids []string) {
	for id, outcome := range o {
		if outcome == wanted {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// lacking is the documents that an import's feeds no longer give.
type lacking struct {
	// rows is dropped before anything is loaded. movedRows has the ids that lines move from, which wait for those moves.
	rows, movedRows map[string]textless
	// roster is the source's, if the import is a full export, and own counts its ids.
	roster [][]string
	own    int
	// newcomers is the ids that the roster may lack.
	newcomers []string
}

// feedIDs returns the ids of the lines and rows that have text, in order.
func (l *loader) feedIDs() []string {
	ids := slices.Clone(l.input.ids[:l.input.feedItems])
	return slices.DeleteFunc(ids, func(id string) bool { return id == "" || l.foreign[id] })
}

// findLacking writes nothing.
func (l *loader) findLacking(ctx context.Context, given []string) (found *lacking, err error) {
	found = &lacking{rows: map[string]textless{}, movedRows: map[string]textless{}, own: len(given)}
	if l.export == nil {
		found.newcomers, err = l.unserved(ctx, given)
	} else if found.roster, err = l.readRoster(ctx); err == nil {
		found.compare(given)
	}
	for id, line := range l.input.bodiless {
		if !l.isOutside("doc:" + id) {
			found.rows[id] = line
		}
	}
	for id := range l.input.deleted.byID {
		delete(found.rows, id)
	}
	for _, givers := range l.input.movedFrom {
		for _, id := range givers {
			if row, isLacking := found.rows[id]; isLacking {
				found.movedRows[id] = row
				delete(found.rows, id)
			}
		}
	}
	return found, err
}

// compare finds the roster's ids that the export lacks, and the other way round.
func (f *lacking) compare(given []string) {
	isMissing := map[string]bool{}
	for _, page := range f.roster {
		for _, id := range page {
			isMissing[id] = true
		}
	}
	f.own = len(isMissing)
	for _, id := range given {
		if !isMissing[id] {
			f.newcomers = append(f.newcomers, id)
		}
		delete(isMissing, id)
	}
	for id := range isMissing {
		f.rows[id] = textless{}
	}
}

// unserved returns the ids that a named source's import is about to make that source's. Any other is on its roster already.
func (l *loader) unserved(ctx context.Context, ids []string) ([]string, error) {
	if len(ids) == 0 || l.sourceName() == keys.DefaultSource {
		return nil, nil
	}
	if isFinalized, err := l.isFinalized(ctx); !isFinalized { // an earlier gateway denies a confined key its roster
		return nil, err
	}
	stored, err := catalog{l.session}.Describe(ctx, slices.Clone(ids), false)
	isKnown := map[string]bool{}
	for _, doc := range stored {
		isOwn := !l.input.takesDates || slices.Contains(doc.GetFeeds(), l.sourceName())
		isKnown[doc.GetId()] = doc.GetVersion() > 0 && !doc.GetWithdrawn() && isOwn ||
			feedmoves.StandingIn(doc).HasEnded() && l.input.movedAt[doc.GetId()] == 0
	}
	return slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return isKnown[id] }), err
}

// drop tells the version store of some rows, file by file. A full export tells it its date even if there are none.
func (l *loader) drop(ctx context.Context, rows map[string]textless, isPreview bool) (outcomes, error) {
	if !l.input.takesDates {
		return l.dropUndated(ctx, rows, isPreview)
	}
	found, byFile := outcomes{}, map[string][]*picketv1.WithdrawFilesRequest_Row{}
	for _, id := range slices.Sorted(maps.Keys(rows)) {
		row := &picketv1.WithdrawFilesRequest_Row{DocumentId: id, Kind: picketv1.WithdrawFilesRequest_Row_KIND_EMPTIED, SourceVersion: rows[id].sourceVersion}
		if rows[id].file == "" {
			row.Kind = picketv1.WithdrawFilesRequest_Row_KIND_LACKED
		}
		byFile[rows[id].file] = append(byFile[rows[id].file], row)
	}
	if len(rows) == 0 && l.export != nil {
		return found, l.sendRows(ctx, "", nil, isPreview, found)
	}
	for _, file := range slices.Sorted(maps.Keys(byFile)) {
		for some := range slices.Chunk(byFile[file], batchItems) {
			if err := l.sendRows(ctx, file, some, isPreview, found); err != nil {
				return nil, err
			}
		}
	}
	return found, nil
}

func (l *loader) sendRows(ctx context.Context, file string, rows []*picketv1.WithdrawFilesRequest_Row, isPreview bool, into outcomes) error {
	_, isStale := l.stale[file]
	resp, err := patiently(ctx, l.cluster.WithdrawFiles, &picketv1.WithdrawFilesRequest{
		Rows: rows, Source: l.sourceName(), Date: l.dateOf(file), Stale: isStale, Preview: isPreview, RequestId: rand.Text(),
	})
	if !isPreview {
		l.noteWrite(err)
	}
	if l.export != nil && resp.GetExportedAt() > l.exportAt {
		l.laterExportAt = resp.GetExportedAt()
	}
	for i, outcome := range resp.GetOutcomes() {
		into[rows[i].GetDocumentId()] = outcome
	}
	return err
}

// reportDropped takes the outcomes of an import's rows.
func (l *loader) reportDropped(dropped outcomes) {
	l.report.Lacking, l.report.Anothers = dropped.those(feedgate.Withdrawn), dropped.those(feedgate.Anothers)
	l.warn("still served, though their rows are gone or have no text, since another source has them", l.report.Anothers)
	outdated := dropped.those(feedgate.Outdated)
	l.report.Outdated += len(outdated)
	l.warn("not withdrawn, since their source has given them since, by a higher source_version or a later date", outdated)
}

// guardRemovals refuses what looks like an export that was cut short, or a disk that isn't mounted.
func (l *loader) guardRemovals(ctx context.Context, own, given int) error {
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
	end, _, err := l.readRosterPage(ctx, roster.End)
	if len(end) == lastRows && !slices.ContainsFunc(end, func(id string) bool { return !slices.Contains(l.report.Lacking, id) }) {
		return fmt.Errorf("the export seems to be cut short: it lacks all of the last %d documents that it had, through %q; "+
			"if it is whole, pass --complete", lastRows, end[lastRows-1])
	}
	return err
}

// loadFeeds is load, after the withdrawals of what the feeds lack.
func (l *loader) loadFeeds(ctx context.Context) error {
	l.skipForeignLines()
	if len(l.input.feeds) == 0 {
		return l.load(ctx)
	}
	if err := l.dateLines(ctx); err != nil {
		return err
	}
	given := l.feedIDs()
	found, err := l.findLacking(ctx, given)
	if err != nil {
		return err
	}
	dropped, err := l.drop(ctx, found.rows, true)
	if err != nil {
		return err
	}
	l.report.Lacking = dropped.those(feedgate.Withdrawn)
	refusal, stale := l.guardRemovals(ctx, found.own, len(given)), l.undatedStaleError()
	if l.export != nil && l.export.isDryRun || refusal != nil {
		l.reportDropped(dropped)
		return errors.Join(refusal, stale, l.reportLate())
	}
	if err := l.noteExport(ctx); err != nil {
		return err
	}
	if dropped, err = l.drop(ctx, found.rows, false); err != nil {
		return err
	}
	if stale != nil {
		return errors.Join(l.closeOnlyDocuments(ctx), stale)
	}
	if err := l.enrol(ctx, found.newcomers); err != nil {
		return err
	}
	if err := l.load(ctx); err != nil {
		return err
	}
	if l.export != nil {
		err = l.settleExport(ctx, found, dropped)
	}
	l.reportDropped(dropped)
	return err
}

// addLatecomers adds the ids that the export lacks, and that have joined the roster since it was read. An older batch may
// have put them before the store had the export's date.
func (l *loader) addLatecomers(ctx context.Context, found *lacking, to map[string]textless) (err error) {
	now := &lacking{rows: map[string]textless{}}
	now.roster, err = l.readRoster(ctx)
	now.compare(l.feedIDs())
	for id, row := range now.rows {
		_, isDropped := found.rows[id]
		_, isMoved := found.movedRows[id]
		if _, isDeleted := l.input.deleted.byID[id]; !isDropped && !isMoved && !isDeleted {
			to[id] = row
		}
	}
	return err
}

// settleExport ends a sync that has loaded its lines. It adds to the outcomes.
func (l *loader) settleExport(ctx context.Context, found *lacking, dropped outcomes) error {
	rows := maps.Clone(found.movedRows) // one whose move was a repeat has not ended
	if !l.takesMoves {
		clear(rows)
	}
	if l.repeatsAt != 0 && len(l.report.MayBeEarlier) == 0 { // it has brought no old text, so it is as good as a new one
		if l.repeatsAt = 0; l.isReplaced {
			l.warn("withdrawn by an export with just the rows of an earlier one; if that was a mistake, sync today's with --as-of now",
				dropped.those(feedgate.Withdrawn))
		}
		maps.Copy(rows, found.rows)
		if err := l.noteExport(ctx); err != nil {
			return err
		}
	}
	if err := l.addLatecomers(ctx, found, rows); err != nil {
		return err
	}
	late, err := l.drop(ctx, rows, false)
	if err != nil || l.laterExportAt != 0 {
		return err
	}
	for id, outcome := range late {
		if _, isKnown := dropped[id]; !isKnown {
			dropped[id] = outcome
		}
	}
	given := l.feedIDs()
	return errors.Join(l.strikeOff(ctx, found.roster, dropped.those(feedgate.Settled)),
		l.changeRosterPage(ctx, roster.End, func([]string) []string { return given[max(0, len(given)-lastRows):] }))
}
