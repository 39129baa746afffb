package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/age"
	"larkmoor.example/picket/internal/ingest/rules"
	"larkmoor.example/picket/internal/schema/validate"
)

// planRows writes an import's rows at once where it can, and otherwise returns their plan.
// documents are the ids that come with them, and replacing says that some of those are stored.
func (l *loader) planRows(
	ctx context.Context, files *rules.Set, documents []string, replacing bool,
) (plan rules.Plan, err error) {
	if err := l.giveDepartures(ctx, files); err != nil {
		return plan, err
	}
	if len(files.Malformed())+len(l.foreignDepartures(files)) > 0 || files.CheckFolders(&rules.Set{}) != nil {
		return plan, l.restrictBesideBadRows(ctx, files)
	}
	wanted, warnings, err := l.withoutCutRows(ctx, files, nil)
	if err != nil {
		return plan, err
	}
	l.report.Warnings = slices.Concat(l.report.Warnings, warnings, warnOfConnectors(wanted))
	if wanted.AsksNothing() {
		return plan, nil
	}
	inSteps := replacing || wanted.Rows() > validate.MaxItems
	stale, err := untilNoteHolds(func() ([]age.Stale, error) { return l.recordFiles(ctx, wanted, inSteps) })
	if err != nil {
		return plan, err
	}
	if len(stale)+len(l.refused) == 0 && !inSteps && !l.series.InSteps && !wanted.NeedsState() {
		// No need to read the store, unless a name is in doubt, the rows pass through a folder cycle, or one is denied.
		problems, _, err := l.checkNames(ctx, wanted, nil, documents, rules.Keep)
		if err != nil {
			return plan, err
		}
		if len(problems) == 0 {
			if err := l.write(ctx, wanted.Steps(), false); !isConflict(err) && !l.isBeyondKey(err) && (err != nil || !l.heldFolder) {
				return plan, err
			}
		}
	}
	current, err := l.readPermissions(ctx, withSources)
	if err != nil {
		return plan, err
	}
	problems, wanted, err := l.checkNames(ctx, wanted, current, documents, rules.Keep)
	if err != nil {
		return plan, err
	}
	diff, err := l.series.Compare(current, wanted, l.sourceName(), rules.Keep)
	if err != nil { // a row makes a cycle with the source's stored folders
		return plan, l.restrictBesideBadRows(ctx, files)
	}
	l.reclaims = diff.Reclaims()
	switch stale = withoutRepeats(stale, diff, func(age.Stale) bool { return true }); {
	case len(stale)+len(l.refused) > 0:
		return plan, l.closeOnly(ctx, files, diff, append(stale, l.refused...))
	case len(problems) > 0:
		return plan, l.restrictOnly(ctx, diff, problems)
	case diff.Unfinished():
		l.report.Warnings = append(l.report.Warnings, "another import or sync is unfinished, and its temporary walls "+
			"hide documents; run it again, or take them down with picket lift or a sync of its source")
		if err := l.apply(ctx, "temporary walls", diff.Abandoned()); err != nil {
			return plan, err
		}
	}
	return l.plan(ctx, diff, replacing)
}

// restrictBesideBadRows applies what an import's other rows close, and returns the error that ends it.
func (l *loader) restrictBesideBadRows(ctx context.Context, files *rules.Set) error {
	current, err := l.readPermissions(ctx, withSources)
	if err != nil {
		return errors.Join(errMalformed(files.Malformed()), err)
	}
	wanted, _, err := l.withoutCutRows(ctx, files.WithMended(current, l.sourceName()), current)
	if err != nil {
		return err
	}
	problems, wanted, err := l.checkNames(ctx, wanted, current, nil, rules.Keep)
	if err != nil {
		return err
	}
	diff, malformed, err := l.compareRows(current, wanted, rules.Keep)
	badRows := cmp.Or(errMalformed(append(malformed, l.foreignDepartures(files)...)), files.CheckFolders(&rules.Set{}))
	if err != nil || len(diff.Restrictions()) == 0 {
		if len(l.input.ids) == 0 {
			return badRows
		}
		return errors.Join(badRows, &MisspeltError{Outcome: "Nothing was granted, and no document loaded."})
	}
	stale, err := untilNoteHolds(func() ([]age.Stale, error) { return l.recordFiles(ctx, files, false) })
	switch stale = append(withoutRepeats(stale, diff, func(age.Stale) bool { return true }), l.refused...); {
	case err != nil:
		return errors.Join(badRows, err)
	case len(stale) > 0:
		return errors.Join(badRows, l.closeOnly(ctx, files, diff, stale))
	}
	return errors.Join(badRows, l.restrictOnly(ctx, diff, problems))
}

// recordFiles returns an import's stale files of permissions, and adds the others to their source's note.
func (l *loader) recordFiles(ctx context.Context, wanted *rules.Set, inSteps bool) ([]age.Stale, error) {
	current, err := l.readPermissions(ctx, onlyNotes)
	if err != nil {
		return nil, err
	}
	note, err := l.noteIn(current)
	if err != nil {
		return nil, err
	}
	now, load := time.Now(), wanted.Load(note, l.asOf, rules.Keep)
	undigested, err := l.judgeImportByPast(ctx, wanted, &note, load)
	if err != nil {
		return nil, err
	}
	stale := append(note.Judge(load, now), undigested...)
	if load = load.Without(stale); len(load.Files) == 0 && len(stale) == 0 {
		l.series = rules.MirrorOf(l.input.tree.Scopes())
		return nil, nil
	} else if len(load.Files) == 0 { // they may yet turn out to be repeats, whose rows the note confirms
		return stale, l.saveNote(ctx, current, note, "")
	}
	// Imports of one source may run side by side, so their ids share a beginning, which the source's next sync ends.
	note, l.series = note.WithImportedEnds(wanted, now).WithImport(wanted, inSteps)
	l.exportID = fmt.Sprintf("after %d/%d#%s", note.Syncs, l.series.Number, load.Digest)
	note.History = note.After(load, now)
	return stale, l.saveNote(ctx, current, note, "")
}

// checkNames returns a problem for each restriction that would protect nothing, and the other rows.
func (s *session) checkNames(
	ctx context.Context, wanted *rules.Set, current *rules.State, documents []string, mode rules.Mode,
) (problems []string, rest *rules.Set, err error) {
	if s.allowUnknown {
		return nil, wanted, nil
	}
	doubts, unknown := wanted.Doubts(current, documents, mode), map[string]string{}
	for names := range slices.Chunk(s.checkable(ctx, doubts.Names(), current, unknown), validate.MaxItems) {
		resp, err := patiently(ctx, s.cluster.CheckNames, &picketv1.CheckNamesRequest{Names: names})
		if err != nil {
			return nil, nil, err
		}
		for _, name := range resp.GetUnknown() {
			unknown[name.GetName()] = name.GetSimilar()
		}
	}
	problems, rest = doubts.Resolve(unknown)
	return problems, rest, nil
}

// A MisspeltError ends a load that has restrictions on unknown names. With no problems, it follows a list of malformed rows.
type MisspeltError struct {
	Problems []string
	// Outcome says what became of the rest.
	Outcome string
}

func (e *MisspeltError) Error() string {
	if len(e.Problems) == 0 {
		return e.Outcome + " Correct the rows"
	}
	return strings.Join(append(firstRows(e.Problems), e.Outcome+" Correct the names, or pass --allow-unknown if they are meant"), "\n")
}

func firstRows(problems []string) []string {
	lines := slices.Clone(problems[:min(len(problems), mostListed)])
	if more := len(problems) - len(lines); more > 0 {
		lines = append(lines, fmt.Sprintf("and %d more rows", more))
	}
	return lines
}

// restrictOnly applies what closes access, since that is urgent, and then fails.
func (s *session) restrictOnly(ctx context.Context, diff *rules.Diff, problems []string) error {
	if s.hasPostponed { // the load runs again
		return cmp.Or[error](s.applyEarly(ctx, diff), &MisspeltError{Problems: problems})
	}
	if err := s.restrict(ctx, diff, diff.Restrictions()); err != nil {
		return err
	}
	applied := s.changed
	for _, visits := range diff.FolderVisits() {
		if err := s.apply(ctx, "restrictions of folders", visits); err != nil {
			return err
		}
	}
	return &MisspeltError{Problems: problems, Outcome: fmt.Sprintf(
		"Nothing was granted, and no document loaded. Other restrictions applied: %d.", applied)}
}

// plan needs no order and no holds if one write can do it all, and nothing must happen halfway.
func (s *session) plan(ctx context.Context, diff *rules.Diff, replacing bool) (rules.Plan, error) {
	s.planned = diff
	if len(diff.Steps) <= validate.MaxItems {
		if steps := diff.AtOnce(); len(diff.Steps) == 0 || !replacing && len(steps) <= validate.MaxItems {
			s.atOnce = diff
			return rules.Plan{Open: steps}, nil
		}
	}
	return s.planInSteps(ctx, diff)
}

func (s *session) planInSteps(ctx context.Context, diff *rules.Diff) (rules.Plan, error) {
	stored, err := s.readStored(ctx)
	if errors.Is(err, errVersionsSilent) || connect.CodeOf(err) == connect.CodePermissionDenied { // so any document may have content
		stored, err = diff.Documents(), nil
	}
	if err != nil {
		return rules.Plan{}, err
	}
	diff.UnlistedViewers, err = s.readViewersAbove(ctx, diff)
	return diff.Plan(stored), err
}

// A listing says what to read of the permission store.
type listing int

const (
	rulesOnly listing = iota
	withSources
	onlyHeld
	onlyNotes
)

func (s *session) readPermissions(ctx context.Context, what listing) (current *rules.State, err error) {
	advance := s.progress.begin("reading permissions", -1)
	s.permissionToken, err = list(func(token string) (*picketv1.ListPermissionsResponse, error) {
		if token == "" {
			current = &rules.State{}
		}
		page, err := patiently(ctx, s.cluster.ListPermissions, &picketv1.ListPermissionsRequest{
			PageToken: token, WithSources: what == withSources, OnlyHeld: what == onlyHeld, OnlyNotes: what == onlyNotes,
		})
		advance(len(page.GetPermissions()))
		return page, cmp.Or(err, current.AddPage(page))
	})
	return current, err
}

// readStored lists the documents that have content, as "doc:id".
func (s *session) readStored(ctx context.Context) (stored []string, err error) {
	if s.isVersionStoreSilent(ctx) {
		return nil, errVersionsSilent
	}
	advance := s.progress.begin("listing documents", -1)
	_, err = list(func(token string) (*picketv1.ListDocumentsResponse, error) {
		if token == "" {
			stored = nil
		}
		page, err := patiently(ctx, s.cluster.ListDocuments, &picketv1.ListDocumentsRequest{PageToken: token})
		for _, doc := range page.GetDocuments() {
			stored = append(stored, "doc:"+doc.GetId())
		}
		advance(len(page.GetDocuments()))
		return page, err
	})
	return stored, err
}
