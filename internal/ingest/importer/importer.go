// Package importer loads files into a cluster, and keeps its permissions in step with an export.
package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/ingest/age"
	"larkmoor.example/picket/internal/ingest/convert"
	"larkmoor.example/picket/internal/ingest/rules"
	"larkmoor.example/picket/internal/ingest/source"
	"larkmoor.example/picket/internal/ingest/tree"
	"larkmoor.example/picket/internal/schema/feedmoves"
)

// Options adjust how files are read and loaded.
type Options struct {
	// Source names the feed that the files come from. Empty means the default one.
	Source string
	// AsOf, unless it is zero, is the date of the files. See package age.
	AsOf time.Time
	// AllowUnknown accepts restrictions on names that nothing else mentions.
	AllowUnknown bool
	// IgnoredColumns names columns of CSV and Parquet files to pass over.
	IgnoredColumns []string
	// Metadata and ChunkMetadata are those of source.Options.
	Metadata, ChunkMetadata []string
	// Zone is that of expiries that have none. Without it, one with a time of day is refused.
	Zone *time.Location
	// Folders puts each text file's document in folders named after its path.
	Folders bool
	// Reinstate serves the retracted text that the files have, if it was retracted before the import began.
	Reinstate bool
	// EndDoubt lifts for good the retractions whose text was erased without fingerprints, and no others.
	EndDoubt bool
	// ReinstateUnknown is both of those.
	ReinstateUnknown bool
	Tree             tree.Options
	// CacheDir is the folder of the cache of traces. Without one, the cache is made anew in memory.
	CacheDir string
	// Converters, ConvertLimit and Retry are those of source.ReaderOptions, and FilesIn is that of source.Options.
	Converters   convert.Set
	ConvertLimit time.Duration
	Retry        bool
	FilesIn      string
	// Link, unless it is empty, gives each text file a url.
	Link source.Link
	// Progress may be nil.
	Progress Progress

	// These are set by a sync.
	export *fullExport
	spools spools
}

// Progress announces a stage of the work, and returns what to call as it
// advances, from any goroutine. A total below 0 is unknown.
type Progress func(stage string, total int) (advance func(n int))

func (p Progress) begin(stage string, total int) func(int) {
	if p == nil {
		return func(int) {}
	}
	return p(stage, total)
}

// A Report says what an import did.
type Report struct {
	Permissions        int `json:"permissions"`
	PermissionsChanged int `json:"permissions_changed"`
	// Each document is counted in one of these. Outdated ones are no newer than what is stored, by source_version, moved_at or date.
	Added     int `json:"added"`
	Replaced  int `json:"replaced"`
	Unchanged int `json:"unchanged"`
	Outdated  int `json:"outdated"`
	Retracted int `json:"retracted"`
	// Unseen names an added document that has no viewer, if one was found.
	Unseen string `json:"-"`
	// Patched counts the unchanged files whose name, date or link has been brought up to date.
	Patched int `json:"patched,omitempty"`
	// Lacking has the sorted ids that are withdrawn, since a full export lacks them or their lines have no text.
	Lacking []string `json:"lacking,omitempty"`
	// Anothers has those that stay in service all the same, since another source has them.
	Anothers []string `json:"kept_for_other_sources,omitempty"`
	// DatedEarlier has the sorted ids of the lines that are outdated by a file with a later date, and MayBeEarlier of those that may be.
	DatedEarlier []string `json:"dated_earlier,omitempty"`
	MayBeEarlier []string `json:"may_be_earlier,omitempty"`
	// Ended has the sorted ids whose lines were refused, since text has left them.
	Ended []string `json:"ended_ids,omitempty"`
	// Deleted counts the documents that lines with "deleted" have taken out of service.
	Deleted int `json:"deleted,omitempty"`
	// Moved and Withdrawn count the files that have left their places, for another or for none. Withdrawn includes Lacking.
	Moved     int `json:"moved"`
	Withdrawn int `json:"withdrawn"`
	// Chunks counts those of added and replaced documents.
	Chunks   int      `json:"chunks"`
	Warnings []string `json:"warnings,omitempty"`
	Held     Held     `json:"held_back,omitempty"`
	// Skipped has the path of every file that gave no text, of whatever kind, but for hidden ones. Warnings may name only a few.
	Skipped []string `json:"skipped,omitempty"`
	// Unloaded has the sorted ids of the files that were not put, and aren't known to be stored as they are. An earlier version may be served.
	Unloaded []string `json:"-"`
	// HeldDocuments is in the order of their ids.
	HeldDocuments []HeldDocument `json:"held_documents,omitempty"`
	// Questions counts all that are open in the cluster. See picket review.
	Questions int `json:"questions"`
}

// Import checks all the files, loads them, and returns once they are searchable.
// If some are newly found to be scans or locked, it loads the rest, and returns an error beside its report.
//
// It keeps no record outside the cluster, and only the difference is written, so a repeat finishes an interrupted run.
func Import(ctx context.Context, cluster Cluster, paths []string, options Options) (*Report, error) {
	s := newSession(cluster, options.Progress)
	s.source, s.allowUnknown, s.asOf = options.Source, options.AllowUnknown, options.AsOf
	s.cacheDir = options.CacheDir
	defer s.closeCache()
	in, err := s.check(ctx, paths, options)
	if err != nil {
		return nil, s.explain(err)
	}
	l := &loader{session: s, input: in, export: options.export, maxRemovals: options.Tree.MaxRemovals}
	l.feed = feedmoves.NewLoad(nil, nil, nil)
	l.reinstate, l.endDoubt = options.Reinstate || options.ReinstateUnknown, options.EndDoubt || options.ReinstateUnknown
	l.staleFiles = staleFiles{stale: map[string]age.Stale{}, heldAsStale: map[string]bool{}}
	l.report = Report{Permissions: in.rules.Len(), Warnings: in.warnings}
	err = l.loadFeeds(ctx)
	l.report.Withdrawn, l.report.Skipped = l.report.Withdrawn+len(l.report.Lacking), in.skipped
	if l.export != nil && l.export.isDryRun {
		return &l.report, err
	} else if err != nil {
		if (l.isBeyondKey(err) || refusal.ReasonOf(err) == refusal.EmbeddingFailed) && l.plannedMoves != nil {
			err = errors.Join(err, l.shortenExpiries(ctx))
		}
		return nil, l.explain(err)
	}
	l.settleCache(ctx)
	l.report.Unloaded = l.unloadedFiles()
	l.report.PermissionsChanged = l.changed
	l.warn("these files keep their earlier name, date and link until the next import ("+l.whyUnpatched+")", l.unpatched)
	l.warnOfOldEditions()
	l.findUnseen(ctx)
	if err := l.countQuestions(ctx); err != nil {
		return nil, l.explain(err)
	}
	if l.report.Held, err = l.heldByImport(ctx); err != nil {
		return nil, l.explain(err)
	}
	slices.Sort(l.report.Ended)
	slices.SortFunc(l.report.HeldDocuments, func(a, b HeldDocument) int { return strings.Compare(a.ID, b.ID) })
	in.remarks.save(in.tree.Scopes()) // only now, since the import has yet to fail for what they say
	if len(in.textless) > 0 {
		err = fmt.Errorf("these files are not served, though the others are:\n%w", errors.Join(in.textless...))
	}
	return &l.report, errors.Join(cmp.Or(err, l.staleError()), l.reportLate(), in.deleted.unknownError(), l.leftOutError(), l.endedError())
}

// load writes in the one order that shows nothing too early: what closes access,
// then new versions of stored documents, then what opens access, then new documents.
func (l *loader) load(ctx context.Context) error {
	oldIDs, err := l.retractDeleted(ctx)
	if err != nil {
		return err
	}
	if err := l.leaveOldPlaces(ctx); err != nil {
		return err
	}
	if len(l.refused) > 0 && l.unread == nil {
		if err := l.withdraw(ctx, l.deletions); err != nil {
			return err
		}
	}
	if err := l.retractOutside(ctx); err != nil {
		return err
	}
	var replacing bool
	plan, err := restrictingFirst(l.session, func() (plan rules.Plan, err error) {
		l.mayPostpone = l.mayPostpone && len(l.input.ids) == 0 // documents need the version store before this
		plan, replacing, err = l.planPermissions(ctx)
		return plan, err
	})
	if onlyRestricted(err) {
		if l.unread != nil {
			err = l.unread
		}
		return cmp.Or(l.shortenExpiries(ctx), l.movesRefused, err)
	} else if err != nil {
		return err
	}
	if err := l.applyPlanned(ctx, "restrictions", plan.Close); err != nil {
		return err
	}
	if err := l.closeHostsOfRefiled(ctx); err != nil {
		return err
	}
	if replacing && len(plan.Open) > 0 {
		if plan.Open, err = l.placeNewOldIDs(ctx, plan.Open); err != nil {
			return err
		}
		if err := l.putDocuments(ctx, "stored documents", onlyStored); err != nil {
			return err
		}
	}
	if err := l.applyPlanned(ctx, "grants", plan.Open); err != nil {
		return err
	}
	l.exportID = "" // what follows only restricts
	if err := l.closeWaitingHosts(ctx); err != nil {
		return err
	}
	if err := l.carryRestrictions(ctx, true); err != nil {
		return err
	}
	if err := l.saveRegister(ctx); err != nil {
		return err
	}
	if err := l.putDocuments(ctx, "documents", allButSuccessors); err != nil {
		return err
	}
	if err := l.finishMoves(ctx); err != nil {
		return err
	}
	if err := l.noteStays(ctx); err != nil {
		return err
	}
	if l.unmovable != nil {
		l.lateCuts = nil
	}
	return cmp.Or(l.withdraw(ctx, &tree.Plan{Transfers: l.lateCuts}), l.withdraw(ctx, oldIDs), l.awaitIndex(ctx), l.unmovable)
}

// planPermissions writes the rows at once where it can, and otherwise returns their plan.
func (l *loader) planPermissions(ctx context.Context) (plan rules.Plan, replacing bool, err error) {
	wanted := l.input.rules
	if !wanted.IsEmpty() {
		if replacing, err = l.anyStored(ctx); err != nil {
			return plan, false, err
		}
		plan, err = l.planRows(ctx, wanted, l.input.ids, replacing)
	}
	if err == nil && len(l.refused) > 0 {
		err = &age.Error{Stale: l.refused, Outcome: "No document was loaded, and only those of plainly deleted files were withdrawn."}
	}
	return plan, replacing, err
}

// onlyRestricted reports whether an error ends a load that has closed what it could, and says so itself.
func onlyRestricted(err error) bool {
	_, misspelt := errors.AsType[*MisspeltError](err)
	_, stale := errors.AsType[*age.Error](err)
	_, unread := errors.AsType[*UnreadError](err)
	return errors.Is(err, errMovesRefused) || errors.Is(err, errOnlyStated) || misspelt || stale || unread
}

// explain says where a failed run leaves the cluster.
func (s *session) explain(err error) error {
	if onlyRestricted(err) {
		return err
	}
	if errors.Is(err, context.Canceled) {
		err = errors.New("interrupted")
	}
	if !s.wrote.Load() {
		return fmt.Errorf("%w\nNothing was written", err)
	}
	return fmt.Errorf("%w\nPart of it may be written, and some documents may be hidden until it is finished: run the same command again", err)
}

// mostNamed bounds the examples in a warning.
const mostNamed = 5

// some lists the first few of count names.
func some(names []string, count int) string {
	names = names[:min(len(names), mostNamed)]
	text := fmt.Sprintf("%q", names)
	if text = text[1 : len(text)-1]; count > len(names) {
		text += fmt.Sprintf(" and %d more", count-len(names))
	}
	return text
}
