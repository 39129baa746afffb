package importer_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/mirror"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/ingest/importer"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// closings returns each id's restrictions, by the twin's names for them.
func (s *site) closings() map[string][]string {
	found := map[string][]string{}
	for _, row := range s.rows() {
		fields := strings.Split(strings.TrimPrefix(row, "doc:"), ",")
		if user, ok := strings.CutPrefix(fields[2], "user:"); ok && fields[1] == "blocked" {
			found[fields[0]] = append(found[fields[0]], "wall "+user)
		} else if fields[1] == "level" {
			found[fields[0]] = append(found[fields[0]], "level")
		}
	}
	listed, err := s.ListDocuments(s.t.Context(), nil)
	require.NoError(s.t, err)
	for _, doc := range listed.GetDocuments() {
		id := doc.GetId()
		for how, is := range map[string]bool{"expired": doc.GetExpiresAt() != nil, "retracted": doc.GetRetracted() && !doc.GetWithdrawn(), "held": s.IsHeld(id)} {
			if is {
				found[id] = append(found[id], how)
			}
		}
	}
	return found
}

func (s *site) tryRecords(lines ...record) error {
	var feed []byte
	for _, r := range lines {
		line, err := protojson.Marshal(r.document())
		require.NoError(s.t, err)
		feed = append(append(feed, line...), '\n')
	}
	s.writeText("feed.jsonl", string(feed))
	_, err := s.try(importer.Options{}, "feed.jsonl")
	return err
}

// mirrored loads both stores as a gateway does.
func (s *site) mirrored() *mirror.Mirror {
	m, records := mirror.New(), s.Keys(keys.Through(keys.Partitions-1))
	require.NoError(s.t, m.Load(token.Permissions, s.permissions.Keys(keys.Through(keys.Principals))))
	require.NoError(s.t, m.Load(token.Versions, records))
	at := &wire.Position{Point: &wire.Point{History: 1, Revision: 1}}
	m.Start([2]*wire.Position{at, at})
	return m
}

// readable returns those of some ids that a user may read.
func (s *site) readable(m *mirror.Mirror, user string, ids ...string) []string {
	found := []string{}
	require.NoError(s.t, m.Read(token.Token{}, user, func(snap *mirror.Snapshot) {
		for _, id := range ids {
			if _, ok := snap.Latest(id); ok {
				found = append(found, id)
			}
		}
	}))
	return found
}

func (s *site) reads(user, id string) bool { return len(s.readable(s.mirrored(), user, id)) > 0 }

func (s *site) unrelate(object, relation, subject string) {
	remove := &picketv1.PermissionChange_Remove{Remove: &picketv1.Relationship{Object: object, Relation: relation, Subject: subject}}
	_, err := s.permissions.WritePermissions(s.t.Context(),
		&picketv1.WritePermissionsRequest{Changes: []*picketv1.PermissionChange{{Change: remove}}, AllowUnknown: true})
	require.NoError(s.t, err)
}

func requireListingsAgree(t *testing.T, m *mirror.Mirror, user string, ids, readable []string) {
	for _, id := range ids[:3] {
		frozen, err := m.Freeze(t.Context(), token.Token{}, id)
		require.NoError(t, err)
		users, err := frozen.WhoCan(t.Context(), id)
		require.NoError(t, err)
		require.Equal(t, slices.Contains(readable, id), slices.Contains(users, user))
		require.Equal(t, slices.Contains(readable, id), slices.ContainsFunc(frozen.CanSee(user), func(v mirror.Visible) bool { return string(v.ID) == id }))
	}
}

func (s *site) wallRows() []string {
	return slices.DeleteFunc(s.rows(), func(row string) bool { return !strings.Contains(row, ",blocked,") })
}
