package importer

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/rules"
)

// A revocation must not wait for the version store, though a load asks that which documents exist.

// versionsPatience is how long a command about permissions waits for an answer of the version store that it can do without.
const versionsPatience = 5 * time.Second

var errVersionsSilent = errors.New("the version store hasn't said which documents exist")

// nameChecks is the part of a session that lets it restrict before the names of documents are checked.
type nameChecks struct {
	mayPostpone, hasPostponed bool
}

// restrictingFirst runs a load. If that could only restrict, for want of the version store, it runs it again and waits.
func restrictingFirst[T any](s *session, load func() (T, error)) (T, error) {
	s.nameChecks = nameChecks{mayPostpone: true}
	for {
		result, err := load()
		if !s.hasPostponed || !onlyRestricted(err) {
			return result, err
		}
		s.nameChecks, s.confirmed = nameChecks{}, false
		s.progress.begin("restrictions are saved; waiting for the version store", -1)
	}
}

// restrictAheadOfDocuments writes the walls, levels and suspensions among an import's rows if the version store is silent,
// since all the rest of an import with documents needs that store. Moves wait, for the documents may be moving too.
func (s *session) restrictAheadOfDocuments(ctx context.Context, files *rules.Set) error {
	if files.IsEmpty() || !s.isVersionStoreSilent(ctx) {
		return nil
	}
	s.nameChecks = nameChecks{mayPostpone: true, hasPostponed: true}
	defer func() { s.nameChecks = nameChecks{} }()
	current, err := s.readPermissions(ctx, withSources)
	if err != nil {
		return err
	}
	_, wanted, err := s.checkNames(ctx, files.WithMended(current, s.sourceName()), current, nil, rules.Keep)
	if err != nil {
		return err
	}
	diff, _, err := s.compareRows(current, wanted, rules.Keep)
	if err != nil {
		return err
	}
	steps := slices.DeleteFunc(diff.Early(), func(step rules.Step) bool {
		return step.Remove || step.Relation == rules.Parent || step.Relation == rules.Member
	})
	if err := s.applyClosings(ctx, files, diff, steps); err != nil {
		return err
	}
	s.progress.begin("restrictions are saved; waiting for the version store", -1)
	return nil
}

// checkable returns the names to ask about. If the version store is silent, and the load may postpone them, it leaves
// out those of documents. Any that current lacks counts as misspelt: once its row was stored, nothing would check it.
func (s *session) checkable(ctx context.Context, names []string, current *rules.State, unknown map[string]string) []string {
	isDocument := func(name string) bool { return strings.HasPrefix(name, "doc:") }
	if !s.mayPostpone || !slices.ContainsFunc(names, isDocument) {
		return names
	}
	if s.hasPostponed = s.hasPostponed || s.isVersionStoreSilent(ctx); !s.hasPostponed {
		return names
	}
	for _, name := range names {
		if isDocument(name) {
			unknown[name] = name
		}
	}
	for r := range cmp.Or(current, &rules.State{}).All() {
		delete(unknown, r.Object)
	}
	return slices.DeleteFunc(names, isDocument)
}

// isVersionStoreSilent asks it for one record.
func (s *session) isVersionStoreSilent(ctx context.Context) bool {
	ctx, cancel := context.WithCancel(ctx) // with a deadline, the client might give up early
	defer cancel()
	timer := time.AfterFunc(versionsPatience, cancel)
	_, err := s.cluster.CheckNames(ctx, &picketv1.CheckNamesRequest{Names: []string{s.anyDocument()}})
	return !timer.Stop() && err != nil
}

// applyEarly leaves the last steps out of the counts: they join a group and leave it again, and the next pass joins it for good.
func (s *session) applyEarly(ctx context.Context, diff *rules.Diff) error {
	steps := diff.Early()
	lasting := len(steps)
	for lasting >= 2 && steps[lasting-2].Rule == steps[lasting-1].Rule && steps[lasting-2].Remove != steps[lasting-1].Remove {
		lasting -= 2
	}
	if err := s.restrict(ctx, diff, steps[:lasting]); err != nil {
		return err
	}
	defer func(changed, removed int) { s.changed, s.removed = changed, removed }(s.changed, s.removed)
	return s.restrict(ctx, diff, steps[lasting:])
}

// forNextPass records that the files were taken for whole, since the removals that made them so are about to be gone.
func (s *session) forNextPass(note rules.Note, files *rules.Set) rules.Note {
	if !s.hasPostponed {
		return note
	}
	return note.AcceptingEnds(files)
}
