package importer

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/rules"
	"larkmoor.example/picket/internal/schema/keys"
)

// Export writes the permissions of one revision, sorted, as Import and Sync read them. It leaves out the walls-only
// parents that only mirror the place of a file that nobody can read: in a feed, such a row would keep it closed once it has text.
// One with a viewer of its own needs its folder's walls, and gets a row that says whose it is.
func Export(ctx context.Context, cluster Cluster, out io.Writer) error {
	s := newSession(cluster, nil)
	current, err := s.readPermissions(ctx, withSources)
	if err != nil {
		return err
	}
	departures, err := s.readDepartures(ctx, current)
	if err != nil {
		return err
	}
	unread, viewed := current.OnlyMirrored()
	// An export needs neither the version store nor a key for documents. A file without a viewer is closed with no row too.
	ctx, cancel := context.WithTimeout(ctx, versionsPatience)
	defer cancel()
	docs, _ := catalog{s}.Describe(ctx, slices.Collect(maps.Keys(unread)), false)
	for _, doc := range docs {
		unread[doc.GetId()] = doc.GetRetracted() || doc.GetWithdrawn()
	}
	sorted, revocations := slices.DeleteFunc(current.Sorted(), func(r rules.Rule) bool {
		id, isFile := strings.CutPrefix(r.Object, "doc:")
		return isFile && r.Relation == rules.Parent && unread[id] && !viewed[id]
	}), current.Revocations("")
	rows := exportRows(current, sorted, revocations, unread)
	if len(sorted) > 0 || slices.ContainsFunc(revocations, func(r rules.Rule) bool { return r.Relation == rules.Parent }) {
		rows = slices.Insert(rows, 0, rules.ExportMark)
	}
	var sourcesOf func(rules.Rule) string
	if current.DatesMissingRows && len(sorted) > 0 { // until the upgrade is finalized, release 0.3.1 may have to load it
		sourcesOf = current.ExportedSources
	}
	return rules.WriteCSV(out, rows, sourcesOf, current.ExportedRows(sorted, departures)...)
}

// readDepartures comes after the rules are read. Departures only grow, so it has those of every move that the rules show.
func (s *session) readDepartures(ctx context.Context, current *rules.State) ([]*picketv1.Departures, error) {
	if !current.DatesMissingRows { // the cluster's protocol is too early to have any
		return nil, nil
	}
	return s.listDepartures(ctx)
}

func (s *session) listDepartures(ctx context.Context) (pages []*picketv1.Departures, err error) {
	_, err = list(func(token string) (*picketv1.ListPermissionsResponse, error) {
		if token == "" {
			pages = nil
		}
		page, err := patiently(ctx, s.cluster.ListPermissions, &picketv1.ListPermissionsRequest{PageToken: token, OnlyDepartures: true})
		pages = append(pages, page.GetDepartures())
		return page, err
	})
	return pages, err
}

var errUntraced = errors.New("this export is of a cluster that has records of release 0.3.1 or earlier without their history, and doesn't say what may have left " +
	"a folder with an end or a revocation: restore a backup of that cluster instead, or free those users there with picket lift, and export again")

// checkTraced refuses an export that has departures of keys.UntracedFolder which this cluster lacks.
// Only a backup has the marks of the things that must take them.
func (s *session) checkTraced(ctx context.Context, files *rules.Set) error {
	theirs := untracedIn(s.ownDepartures(files))
	if len(theirs) == 0 {
		return nil
	}
	pages, err := s.listDepartures(ctx)
	if err != nil {
		return err
	}
	for name := range untracedIn(pages) {
		delete(theirs, name)
	}
	if len(theirs) > 0 {
		return errUntraced
	}
	return nil
}

func untracedIn(batches []*picketv1.Departures) map[string]bool {
	names := map[string]bool{}
	for _, batch := range batches {
		for _, taken := range batch.GetTaken() {
			if taken.Object == keys.UntracedFolder {
				names[taken.Name] = true
			}
		}
	}
	return names
}

// giveDepartures writes those of some files. They only close, so they come first.
func (s *session) giveDepartures(ctx context.Context, files *rules.Set) error {
	if err := s.checkTraced(ctx, files); err != nil {
		return err
	}
	for _, batch := range s.ownDepartures(files) {
		req := &picketv1.WritePermissionsRequest{RequestId: rand.Text(), Source: s.sourceName(), Departures: batch}
		_, err := patiently(ctx, s.cluster.WritePermissions, req)
		if s.noteWrite(err); err != nil {
			return err
		}
	}
	return nil
}

func describeDepartures(batches []*picketv1.Departures) (lines []string) {
	for _, batch := range batches {
		for _, taken := range batch.Taken {
			lines = append(lines, fmt.Sprintf("%q keeps out whoever it kept out in the exporting cluster", taken.Object))
		}
		for _, leaver := range batch.Leavers {
			lines = append(lines, fmt.Sprintf("%q stays out wherever a departure keeps out %q", leaver.Member, leaver.Group))
		}
	}
	return slices.Compact(lines)
}

// ExportSource is Export for the permissions that one source has.
func ExportSource(ctx context.Context, cluster Cluster, source string, out io.Writer) error {
	current, err := newSession(cluster, nil).readPermissions(ctx, withSources)
	if err != nil {
		return err
	}
	own := current.From(source)
	slices.SortFunc(own, rules.CompareRules)
	return rules.WriteCSV(out, exportRows(current, own, current.Revocations(source), nil), nil)
}

// exportRows keeps a row's source only for the files in unserved, and for kept memberships.
func exportRows(current *rules.State, sorted, revocations []rules.Rule, unserved map[string]bool) []rules.Rule {
	sorted = current.AsRows(sorted)
	rows := slices.Concat(current.KnownRows(sorted, revocations), revocations, sorted)
	for i, r := range rows {
		if id, isFile := strings.CutPrefix(r.Object, "doc:"); (!isFile || !unserved[id]) && !r.IsKeptMembership() {
			rows[i].Source = ""
		}
	}
	return rows
}
