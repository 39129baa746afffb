package directory

import (
	"context"
	"errors"
	"io"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/connect"
	"larkmoor.example/picket/internal/ingest/importer"
	"larkmoor.example/picket/internal/lab/permissionstest"
)

const testDomain = "S-1-5-21-1-2-3"

func sid(rid string) string { return connect.Principal(testDomain + "-" + rid) }

// A site is the real permission store, and a directory that the test edits.
type site struct {
	importer.Cluster // nil, but for the two calls below
	t                *testing.T
	store            *permissionstest.Store
	directory        reading
	config           connect.Config
	source           *Source
	// beforeWrite may fail a write.
	beforeWrite      func() error
	writes, listings int
	// nextPage, if set, adds empty pages to a listing.
	nextPage func(token string) string
	// These are for readEntries. logins has the accounts' tokenGroups, by "<SID=…>".
	logins      map[string][]string
	loginsAsked int
	isSamba     bool
}

var errKilled = errors.New("killed")

func newSite(t *testing.T) *site {
	s := &site{t: t, store: permissionstest.New(t), directory: reading{domain: testDomain}}
	s.config = connect.Config{
		Name: "staff", URL: &url.URL{Scheme: "ldaps"}, Cluster: s, StateDir: t.TempDir(), MaxLag: time.Hour, Progress: connect.Lines(io.Discard, time.Hour),
	}
	s.restart()
	return s
}

func (s *site) restart() {
	s.source = &Source{config: s.config, batch: 2, read: func(context.Context, *reading) (*reading, error) {
		read := s.directory
		read.accounts, read.links = slices.Clone(read.accounts), slices.Clone(read.links)
		return &read, nil
	}}
}

func (s *site) WritePermissions(ctx context.Context, req *picketv1.WritePermissionsRequest) (*picketv1.WritePermissionsResponse, error) {
	if s.writes++; s.beforeWrite != nil {
		if err := s.beforeWrite(); err != nil {
			return nil, err
		}
	}
	return s.store.WritePermissions(ctx, req)
}

func (s *site) ListPermissions(ctx context.Context, req *picketv1.ListPermissionsRequest) (*picketv1.ListPermissionsResponse, error) {
	if req.PageToken != "" {
		return &picketv1.ListPermissionsResponse{NextPageToken: s.nextPage(req.PageToken)}, nil
	}
	page, err := s.store.ListPermissions(ctx, req)
	if !req.OnlyNotes {
		if s.listings++; s.nextPage != nil {
			page.NextPageToken = s.nextPage("")
		}
	}
	return page, err
}

// tryPass lists the cluster only if it must, or if the test asks.
func (s *site) tryPass(relists bool) (*connect.Report, error) {
	if stored := s.source.stored; stored != nil && relists {
		stored.relistAt = time.Time{}
	} else if stored != nil {
		stored.relistAt = time.Now().Add(time.Hour)
	}
	return connect.Once(s.t.Context(), s.source.config, s.source)
}

func (s *site) pass() *connect.Report {
	s.t.Helper()
	report, err := s.tryPass(true)
	require.NoError(s.t, err)
	return report
}

func (s *site) addAccount(rid, name string) {
	s.directory.accounts = append(s.directory.accounts, account{principal: sid(rid), dn: "CN=" + rid, name: name})
}

func (s *site) setMember(group, member string, isMember bool) {
	r := row{sid(group), sid(member)}
	s.directory.links = slices.DeleteFunc(s.directory.links, func(l link) bool { return l.row == r })
	if isMember {
		s.directory.link(r.group, r.member, false)
	}
}

func (s *site) write(source string, changes ...*picketv1.PermissionChange) {
	s.t.Helper()
	_, err := s.store.WritePermissions(s.t.Context(), &picketv1.WritePermissionsRequest{Changes: changes, Source: source, AllowUnknown: true, KeepWalls: true})
	require.NoError(s.t, err)
}

func rule(object, relation, subject string) *picketv1.PermissionChange {
	return add(&picketv1.Relationship{Object: object, Relation: relation, Subject: subject})
}

func revocation(object, relation, subject string) *picketv1.PermissionChange {
	return &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Remove{Remove: rule(object, relation, subject).GetAdd()}}
}

// share gives a file the rules that a share would.
func (s *site) share(doc, allowed, denied string) {
	s.write(connect.RuleSource, rule("doc:"+doc, "viewer", connect.Everyone), rule("doc:"+doc, "requires", allowed))
	if denied != "" {
		s.write(connect.RuleSource, rule("doc:"+doc, "blocked", denied))
	}
}

func (s *site) reads(user, doc string) bool {
	return s.store.Rules().Reads("user:"+user, "doc:"+doc, time.Now().UnixMicro())
}
