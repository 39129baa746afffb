package importer

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/age"
	"larkmoor.example/picket/internal/ingest/roster"
	"larkmoor.example/picket/internal/ingest/source"
	"larkmoor.example/picket/internal/schema/feedmoves"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// The importer only dates a feed's lines. The version store decides by that which of them count: see package feedgate.

// feedDates is the part of a loader that concerns those dates, which are microseconds since 1970.
type feedDates struct {
	// fileAt is by the file's name. It is empty if the cluster takes no dates yet.
	fileAt map[string]int64
	// exportAt and repeatsAt are as in picketv1.FeedDate.
	exportAt, repeatsAt int64
	// isReplaced says that an export with other rows has come since repeatsAt.
	isReplaced bool
	// laterExportAt is the date of another export of the source, if that is the later.
	laterExportAt int64
	// mayBeOld has the files with lines that were held back in doubt.
	mayBeOld map[string]bool
}

// addRow adds a line to the hash of all rows. A line that names a file says nothing of that file's text.
func (c *census) addRow(item source.Item, doc *picketv1.Document) {
	if item.Reference == nil || item.Reference() == nil {
		c.rows.Add(hashOfRow(doc))
		return
	}
	c.rows.Add(xxh3.Hash(item.Reference()))
	c.namesFiles.Store(true)
}

// hashOfRow stands for what a line says, whatever its spelling.
func hashOfRow(doc *picketv1.Document) uint64 {
	b := append(fingerprint.Digest(doc), doc.GetId()...)
	for _, n := range []int64{int64(doc.GetSourceVersion()), feedmoves.TimeOf(doc.GetExpiresAt()), feedmoves.TimeOf(doc.GetMovedAt())} {
		b = binary.LittleEndian.AppendUint64(b, uint64(n))
	}
	for _, id := range doc.GetMovedFrom() {
		b = append(append(b, 0), id...)
	}
	return xxh3.Hash(b)
}

// dateLines writes nothing.
func (l *loader) dateLines(ctx context.Context) error {
	history, _, err := l.fetchHistory(ctx, l.sourceName())
	if err != nil {
		return err
	}
	now, load := time.Now(), l.feedLoad(l.input.feeds)
	for _, stale := range history.Judge(load, now) {
		l.stale[stale.File] = stale
	}
	if !l.input.takesDates {
		return nil
	}
	l.fileAt, l.mayBeOld = map[string]int64{}, map[string]bool{}
	for _, file := range load.Files {
		date := load.DateOf(file, now)
		if l.export != nil && l.asOf.IsZero() && history.IsCurrent(file) && date.Before(history.Newest) && history.Newest.Before(now) {
			date = history.Newest // the last load had the file, perhaps with --as-of
		}
		l.fileAt[file.Name] = max(1, date.UnixMicro())
	}
	if l.export == nil {
		return nil
	}
	l.exportAt = slices.Max(slices.Collect(maps.Values(l.fileAt)))
	items, _, err := l.readRosterPage(ctx, roster.ExportsPage)
	exports := roster.ParseExports(items, now)
	if before := exports[l.input.rows]; before != 0 && before < l.exportAt && !l.asOf.After(history.Newest) {
		l.repeatsAt, l.isReplaced = before, exports.IsReplaced(l.input.rows)
	}
	return err
}

// dateOf returns nil if the cluster takes no dates yet. The name "" stands for all the files of an export.
func (l *loader) dateOf(file string) *picketv1.FeedDate {
	if len(l.fileAt) == 0 {
		return nil
	}
	return &picketv1.FeedDate{
		At: cmp.Or(l.fileAt[file], l.exportAt), ExportAt: l.exportAt, RepeatsAt: l.repeatsAt, Rows: l.input.rows, Vouched: !l.asOf.IsZero(),
		Replaced: l.repeatsAt != 0 && l.isReplaced && !l.input.namesFiles,
	}
}

// noteExport records an export's rows, so that a copy of it is known later.
func (l *loader) noteExport(ctx context.Context) error {
	if l.exportAt == 0 || l.repeatsAt != 0 {
		return nil
	}
	return l.changeRosterPage(ctx, roster.ExportsPage, func(items []string) []string {
		exports := roster.ParseExports(items, time.Now())
		exports[l.input.rows] = max(exports[l.input.rows], l.exportAt)
		return exports.Items()
	})
}

// noteLate takes the outcome of a line that has made no version. The caller holds l.mu.
func (l *loader) noteLate(e entry, outcome *picketv1.LoadOutcome) {
	if outcome.GetDatedEarlier() {
		l.report.DatedEarlier = append(l.report.DatedEarlier, e.doc.GetId())
	} else if outcome.GetMayBeEarlier() {
		l.report.MayBeEarlier, l.mayBeOld[e.at.File] = append(l.report.MayBeEarlier, e.doc.GetId()), true
	}
}

// reportLate lists what the dates have held back. It returns nil if all of that is known to be outdated, and the load is
// no full export from before another.
func (l *loader) reportLate() error {
	slices.Sort(l.report.DatedEarlier)
	slices.Sort(l.report.MayBeEarlier)
	l.warn("left as they are, since their source has said otherwise in a file with a later date (if this one is newer, pass --as-of now)",
		l.report.DatedEarlier)
	var overtaken error
	if l.laterExportAt != 0 {
		why := fmt.Sprintf("it is dated %s, and its source has synced one of %s", age.Show(time.UnixMicro(l.exportAt)), age.Show(time.UnixMicro(l.laterExportAt)))
		overtaken = &age.Error{Stale: []age.Stale{{File: l.input.feeds[0].Name, Why: why}}, Outcome: "No document is loaded or withdrawn on its word, " +
			"except by a higher source_version. Its deletions, moves and earlier expiries count."}
	}
	held := l.report.MayBeEarlier
	if len(held) == 0 {
		return overtaken
	}
	doubt := &age.Error{Outcome: "These documents are left as they are, since text that was replaced or removed would return: " +
		some(held, len(held)) + ". All else is loaded."}
	for _, name := range slices.Sorted(maps.Keys(l.mayBeOld)) {
		stale, isDatedEarlier := l.stale[name]
		if !isDatedEarlier {
			stale = age.Stale{File: name, Why: "the same rows were loaded before, or another load of its source has begun since"}
		}
		doubt.Stale = append(doubt.Stale, stale)
	}
	return errors.Join(overtaken, doubt)
}
