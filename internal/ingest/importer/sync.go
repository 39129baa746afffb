package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/age"
	"larkmoor.example/picket/internal/ingest/rules"
)

// SyncOptions adjust a Sync.
type SyncOptions struct {
	// Source names the feed. Empty means the default one.
	Source         string
	IgnoredColumns []string
	DryRun         bool
	// AsOf, unless it is zero, is the date of the files. See package age.
	AsOf time.Time
	// AllowUnknown accepts restrictions on names that nothing else mentions.
	AllowUnknown bool
	// Complete says that the files are whole, even if they seem to be cut short.
	Complete bool
	// Authoritative lifts the restrictions that the source alone has, where its files lack them or have weaker ones.
	Authoritative bool
	// Zone is that of the times in the files that have none.
	Zone *time.Location
	// MaxRemovals is nil for the default: a twentieth of the source's rules, and at least 10.
	MaxRemovals *int
	Progress    Progress
	// Stdin, if it is set, is read for the path "-".
	Stdin io.Reader
	// Documents has the further options for an export of documents.
	Documents Options

	spools spools
}

// A SyncReport says what a Sync did or, in a dry run, would do.
type SyncReport struct {
	// Changed counts the rules that were added or changed, and Removed the others.
	Changed, Removed int
	// Shared lists the rules that left the files, and stay because another source has them.
	Shared []rules.Rule
	Held   Held
	// Warnings names the rows that were left out.
	Warnings []string
	// A dry run lists the steps, and apart from them those that are known to be held back.
	Steps, HeldSteps []rules.Step
	// Departures names, in a dry run, an export's departures and leavers. The cluster may have some already.
	Departures []string
	// Write is, in a dry run, all of its steps as one request.
	Write *picketv1.WritePermissionsRequest
	// Refusal is why a real run would fail, or why some documents aren't served.
	Refusal error
	// Documents takes the place of all else for an export of documents.
	Documents *Report
}

// Sync makes a source's permissions those of the files, as far as that opens nothing that it may not.
// If the files have documents, it does the same for those.
func Sync(ctx context.Context, cluster Cluster, paths []string, options SyncOptions) (*SyncReport, error) {
	s := newSession(cluster, options.Progress)
	s.source, s.allowUnknown, s.asOf = options.Source, options.AllowUnknown, options.AsOf
	s.claimsAuthority = options.Authoritative
	var err error
	paths, options.spools, err = spool(ctx, paths, options.Stdin)
	defer options.spools.remove()
	if err != nil {
		return nil, s.explain(err)
	}
	if hasDocuments, err := s.holdsDocuments(ctx, paths, options.spools); err != nil {
		return nil, s.explain(err)
	} else if hasDocuments {
		return syncDocuments(ctx, cluster, paths, options)
	}
	if err := s.learnConfinement(ctx); err != nil {
		return nil, s.explain(err)
	}
	report, err := restrictingFirst(s, func() (*SyncReport, error) {
		return untilNoteHolds(func() (*SyncReport, error) { return s.sync(ctx, paths, options) })
	})
	if err != nil {
		return nil, s.explain(err)
	}
	return report, nil
}

func (s *session) sync(ctx context.Context, paths []string, options SyncOptions) (*SyncReport, error) {
	s.exportID, s.atOnce = "", nil // an earlier attempt's
	files, current, err := s.readBoth(ctx, paths, options)
	if err != nil {
		return nil, err
	}
	note, err := s.noteIn(current)
	if err != nil {
		return nil, err
	}
	wanted, warnings := files.WithMended(current, s.sourceName()), []string(nil)
	if !options.Complete {
		if wanted, warnings, err = s.withoutCutRows(ctx, wanted, current); err != nil {
			return nil, err
		}
	}
	problems, wanted, err := s.checkNames(ctx, wanted, current, nil, rules.Drop)
	if err != nil {
		return nil, err
	}
	diff, malformed, err := s.compareRows(current, wanted, rules.Drop)
	if err != nil {
		return nil, err
	}
	malformed = append(malformed, s.foreignDepartures(files)...)
	now, own, load := time.Now(), current.From(s.sourceName()), files.Load(note, s.asOf, rules.Drop)
	load.Complete = options.Complete
	note = note.UpgradedBySync(len(own) > 0, now)
	undigested := s.judgeByPast(ctx, diff, note, load)
	stale, isLatest := judgeSync(note, load, diff, undigested, now)
	load.Whole = len(problems)+len(malformed) == 0 // files that only get to restrict replace none
	s.weighFiles(diff, current, load, isLatest, !diff.MayBeCut(note, now) && len(warnings) == 0)
	claimed, doubts := s.claimAuthority(diff, note, load, now)
	if warnings = append(warnings, doubts...); s.authoritative {
		diff = claimed
	}
	refusal, badRows := checkComplete(diff, note, files, len(own), options), errMalformed(malformed)
	switch {
	case options.DryRun:
		report := s.dryRun(diff, errors.Join(badRows, refusal, s.checkTraced(ctx, files)), stale, problems, warnings, !load.Whole)
		report.Departures = describeDepartures(s.ownDepartures(files))
		return report, nil
	case refusal != nil:
		return nil, errors.Join(badRows, refusal, errStale(stale), s.closeStated(ctx, files, diff, note, load))
	}
	switch err := s.giveDepartures(ctx, files); {
	case err != nil:
		return nil, err
	case onlyReturns(load, stale, diff):
		return s.syncReturned(ctx, files, diff, warnings)
	case len(stale) > 0:
		return nil, errors.Join(badRows, s.closeOnly(ctx, files, diff, stale))
	case badRows != nil && len(problems)+len(diff.Restrictions()) == 0: // so the last file isn't stale once it is mended
		return nil, badRows
	}
	s.exportID = string(load.Digest)
	note = note.WithSync()
	if !files.IsGarbledCopy(own, note) {
		note.History = note.WithStored(own).After(load, now)
	}
	if !load.Whole {
		if err := s.saveSyncNote(ctx, current, s.forNextPass(note, files)); err != nil {
			return nil, err
		}
		return nil, errors.Join(badRows, s.restrictOnly(ctx, diff, problems))
	}
	if !options.Complete {
		diff.RestorePins(note, now)
	}
	plan, err := s.plan(ctx, diff, false)
	if err == nil {
		err = s.saveSyncNote(ctx, current, note.WithTails(claimed, options.Complete, now))
	}
	if err != nil {
		return nil, err
	}
	if err := s.applyPlanned(ctx, "permissions", plan.Steps()); err != nil {
		return nil, err
	}
	report := &SyncReport{Changed: s.changed - s.removed, Removed: s.removed, Shared: diff.Shared, Warnings: append(warnings, warnOfConnectors(files)...)}
	if report.Held, err = s.listHeld(ctx, HeldFilter{Sources: []string{s.sourceName()}}); err != nil {
		return nil, err
	}
	return report, s.await(ctx, s.permissionToken)
}

// onlyReturns reports whether files are stale only for having rows that were replaced, and ask for nothing but removals.
// So does the honest export of a source whose latest joiner has left.
func onlyReturns(load age.Load, stale []age.Stale, diff *rules.Diff) bool {
	return load.Whole && len(stale) > 0 && !slices.ContainsFunc(stale, func(s age.Stale) bool { return !s.Replaced }) && diff.OnlyRemoves()
}

// syncReturned brings a source in step with such files. They replace no file in its note, so if they are old after all, the
// current ones put back what they have removed.
func (s *session) syncReturned(ctx context.Context, files *rules.Set, diff *rules.Diff, warnings []string) (_ *SyncReport, err error) {
	s.endsPins, s.complete, s.reclaims = false, false, false
	if err := s.applyClosings(ctx, files, diff, diff.Closings()); err != nil {
		return nil, err
	}
	report := &SyncReport{Changed: s.changed - s.removed, Removed: s.removed, Shared: diff.Shared, Warnings: warnings}
	if s.changed > 0 {
		report.Warnings = append(report.Warnings, "These files have the rows of earlier ones; if they are not today's, sync those again")
	}
	if report.Held, err = s.listHeld(ctx, HeldFilter{Sources: []string{s.sourceName()}}); err != nil {
		return nil, err
	}
	return report, s.await(ctx, s.permissionToken)
}

// weighFiles decides how far a sync's files speak for their source.
func (s *session) weighFiles(diff *rules.Diff, current *rules.State, load age.Load, isLatest, seemUncut bool) {
	s.endsPins = load.Whole && isLatest && (load.Complete || seemUncut)
	s.complete = s.endsPins && load.Complete && current.DatesMissingRows
	s.reclaims = diff.Reclaims()
}

// judgeSync adds to the files that are known to be stale. It passes some that bring nothing new, but if a later
// file has closed access, they aren't the source's latest word.
func judgeSync(note rules.Note, load age.Load, diff *rules.Diff, known []age.Stale, now time.Time) (stale []age.Stale, isLatest bool) {
	found := note.Judge(load, now)
	stale = append(withoutRepeats(found, diff, func(s age.Stale) bool {
		return s.Amended || s.Cut || s.Outdated || note.LacksDigests()
	}), known...)
	return stale, len(stale) == 0 && !slices.ContainsFunc(found, func(s age.Stale) bool { return s.Outdated })
}

// claimAuthority returns the diff that the sync asks for, and sets s.authoritative if its files may lift. Those that are
// stale, and pass only because they bring no new row, may not.
func (s *session) claimAuthority(diff *rules.Diff, note rules.Note, load age.Load, now time.Time) (_ *rules.Diff, warnings []string) {
	if s.authoritative = false; !s.claimsAuthority || !load.Whole {
		return diff, nil
	}
	claimed, stale := diff.Authoritative(), note.Judge(load, now)
	switch {
	case slices.ContainsFunc(stale, func(s age.Stale) bool { return !s.Cut }):
		return claimed, []string{"Nothing is lifted, since the source has loaded later files; if these are current, pass --as-of now"}
	case len(stale) > 0 || !s.endsPins || !load.Complete && claimed.MayBeCut(note, now):
		return claimed, []string{"Nothing is lifted, since the files may be cut short; if they are whole, pass --complete"}
	}
	if file := claimed.SilentAboutEnds(); file != "" {
		return claimed, []string{"Nothing is lifted, since " + file + " has grants that end, and no column until; to clear their ends, leave its cells empty"}
	}
	s.authoritative = true
	return claimed, nil
}

// readBoth reads the files and the store side by side. A fault in the files is reported first.
func (s *session) readBoth(
	ctx context.Context, paths []string, options SyncOptions,
) (files *rules.Set, current *rules.State, err error) {
	reading, running := errgroup.WithContext(ctx)
	reading.Go(func() (err error) {
		files, err = readExport(paths, options)
		return err
	})
	current, err = s.readPermissions(running, withSources)
	return files, current, cmp.Or(reading.Wait(), err)
}

func readExport(paths []string, options SyncOptions) (*rules.Set, error) {
	files := &rules.Set{Zone: options.Zone}
	for _, name := range paths {
		if err := readCSV(files, name, options); err != nil {
			return nil, err
		}
	}
	if files.Rows() == 0 && options.MaxRemovals == nil {
		return nil, cmp.Or(errMalformed(files.Malformed()),
			errors.New("the export has no rows; to remove every grant of its source, pass --max-removals"))
	}
	return files, nil
}

// compareRows also returns what is wrong with each bad row, among them one that makes a cycle of folders.
func (s *session) compareRows(
	current *rules.State, wanted *rules.Set, mode rules.Mode,
) (diff *rules.Diff, malformed []string, err error) {
	malformed = wanted.Malformed()
	if diff, err = rules.Compare(current, wanted, s.sourceName(), mode); err != nil {
		malformed = append(malformed, err.Error())
		diff, err = rules.Compare(current, wanted.WithoutFolderMoves(current, s.sourceName()), s.sourceName(), mode)
	}
	return diff, malformed, err
}

// errOnlyStated ends a sync whose files lack too much to be believed.
var errOnlyStated = errors.New("nothing was granted, and no row was removed for its absence")

// closeStated applies the closings that such files state in whole rows, since no cut can have made those up.
func (s *session) closeStated(ctx context.Context, files *rules.Set, diff *rules.Diff, note rules.Note, load age.Load) error {
	areCut := !load.Complete && (load.LacksEnd || diff.CutShort(note) != nil)
	s.endsPins, s.complete, s.reclaims, s.authoritative = false, false, false, false
	if err := s.applyClosings(ctx, files, diff, diff.StatedClosings(areCut)); err != nil || s.changed == 0 {
		return err
	}
	return fmt.Errorf("%w; stated restrictions applied: %d", errOnlyStated, s.changed)
}

// errStale returns nil if no file is stale.
func errStale(stale []age.Stale) error {
	if len(stale) == 0 {
		return nil
	}
	return &age.Error{Stale: stale, Outcome: "Nothing was granted."}
}

// errMalformed returns nil if there are no bad rows.
func errMalformed(problems []string) error {
	if len(problems) == 0 {
		return nil
	}
	return errors.New(strings.Join(firstRows(problems), "\n"))
}

// removalCap returns how many of a source's rules or documents one load may remove.
func removalCap(own int, given *int) int {
	if given != nil {
		return *given
	}
	return max(10, own/20)
}

// checkComplete refuses files that seem to lack rows by accident. They would lock people out, and end pins.
func checkComplete(diff *rules.Diff, note rules.Note, wanted *rules.Set, own int, options SyncOptions) error {
	if err := cmp.Or(diff.CutShort(note), diff.Damaged()); err != nil && !options.Complete {
		return fmt.Errorf("%w; if it is whole, pass --complete", err)
	}
	if wanted.Len() == 0 && own > 0 && options.MaxRemovals == nil { // revocations come first, so a cut may leave only them
		return errors.New("the export has only revocations; to remove every grant of its source, pass --max-removals")
	}
	removals, most := len(diff.Removals()), removalCap(own, options.MaxRemovals)
	if removals > most {
		return fmt.Errorf("this would remove %d of %d permissions, and the cap is %d; "+
			"if the export is complete, pass --max-removals %d", removals, own, most, removals)
	}
	if err := note.LostEnd(wanted); err != nil && !options.Complete && (options.MaxRemovals == nil || removals == 0) {
		return fmt.Errorf("%w; if it is whole, pass --complete", err)
	}
	return nil
}

func (s *session) dryRun(
	diff *rules.Diff, refusal error, stale []age.Stale, problems, warnings []string, onlyRestricts bool,
) *SyncReport {
	report := &SyncReport{Shared: diff.Shared, Warnings: warnings, Refusal: refusal}
	if len(problems) > 0 {
		report.Refusal = errors.Join(refusal, &MisspeltError{Problems: problems, Outcome: "Nothing would be granted."})
	}
	steps, write := diff.Steps, diff.AtOnce()
	if onlyRestricts {
		steps, write = diff.Restrictions(), diff.Restrictions()
	}
	if len(stale) > 0 {
		steps, write = diff.Closings(), diff.Closings()
		report.Refusal = errors.Join(report.Refusal, &age.Error{Stale: stale, Outcome: "Nothing would be granted."})
	}
	report.Write = s.request(changesOf(write), false)
	for _, step := range steps {
		switch {
		case diff.HoldsBack(step):
			report.HeldSteps = append(report.HeldSteps, step)
			continue
		case step.Remove:
			report.Removed++
		default:
			report.Changed++
		}
		report.Steps = append(report.Steps, step)
	}
	return report
}

// Remarks lists what the sync left as it was, though the files differ.
func (r *SyncReport) Remarks() string {
	var text strings.Builder
	for _, warning := range r.Warnings {
		fmt.Fprintf(&text, "%s.\n", warning)
	}
	if len(r.Shared) > 0 {
		fmt.Fprintf(&text, "No longer in the files, but left in place for other sources: %d.\n", len(r.Shared))
	}
	for _, rule := range r.Shared[:min(len(r.Shared), mostListed)] {
		fmt.Fprintf(&text, "  %s (sources: %s)\n", rule, rule.Source)
	}
	return text.String() + r.Held.String()
}

func readCSV(into *rules.Set, name string, options SyncOptions) error {
	file, err := os.Open(options.spools.pathOf(name))
	if err != nil {
		return err
	}
	defer file.Close()
	return into.ReadExport(name, file, options.IgnoredColumns)
}
