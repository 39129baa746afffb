package permissions_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/rules"
	"larkmoor.example/picket/internal/schema/keys"
)

type copying = picketv1.CopyRestrictions

func (f fixture) tryLinks(source string, links ...*copying) (*picketv1.WritePermissionsResponse, error) {
	req := &request{Source: source}
	for _, c := range links {
		req.Changes = append(req.Changes, &picketv1.PermissionChange{Change: &picketv1.PermissionChange_CopyRestrictions{CopyRestrictions: c}})
	}
	return f.WriteUnchecked(req)
}

// braid splits and merges two names, night after night, which doubles the paths from the first ones each time.
func (f fixture) braid(kind string, nights int) {
	for night := range nights {
		for i := range 4 {
			from, to := fmt.Sprintf("%s:%d-%d", kind, night, i/2), fmt.Sprintf("%s:%d-%d", kind, night+1, i%2)
			_, err := f.tryLinks("hr", &copying{From: from, To: to, Vacated: true, Placed: true})
			require.NoError(f.t, err)
		}
	}
}

func TestAClosingEndsHoweverManyPathsLeadFromAnOldID(t *testing.T) {
	for _, protocol := range []uint32{2, 3, 4} {
		f := newFixture(t, "doc:60-1,parent,folder:f", "user:60-1,level,3", "group:g,member,user:0-0")
		f.Protocol = protocol
		f.braid("doc", 60)
		f.braid("user", 60)
		f.write(&request{AllowUnknown: true}, "doc:0-0,blocked,user:0-0", "doc:0-0,level,2", "user:0-0,suspended,true",
			"-doc:0-0,parent,folder:f", "user:0-0,level,1", "doc:other,blocked,group:g")
		rows := f.rows()
		require.Subset(t, rows, []string{"doc:60-1,blocked,user:60-1", "doc:60-1,level,2", "user:60-1,suspended,true", "doc:other,blocked,user:60-1"})
		if protocol > 2 {
			require.Contains(t, rows, "user:60-1,level,1")
			require.NotContains(t, rows, "doc:60-1,parent,folder:f")
		}
	}
}

// The digest is what release 0.1.2, which followed every path, made of these writes.
func TestEntriesOfProtocol3AreForwardedAsTheyWere(t *testing.T) {
	digest := sha256.New()
	for seed := range uint64(150) {
		f, r := newFixture(t), rand.New(rand.NewPCG(seed, 7))
		f.Protocol = 3
		suffix := func() string { return fmt.Sprintf("%d-%d", r.IntN(4), r.IntN(2)) }
		for _, name := range []string{"doc:1", "folder:f", "user:a", "group:g"} {
			for i := range 12 {
				night := i / 4
				_, err := f.tryLinks("hr", &copying{
					From: fmt.Sprintf("%s%d-%d", name, night, i/2%2), To: fmt.Sprintf("%s%d-%d", name, night+1, i%2), Vacated: true,
				})
				require.NoError(t, err)
			}
		}
		for range 60 {
			row := randomRow(r)
			if r.IntN(12) == 0 {
				_, err := f.tryLinks(pick(r, "hr", hand),
					&copying{From: row.Object + suffix(), To: row.Object + suffix(), Placed: r.IntN(2) == 0, Vacated: r.IntN(3) > 0})
				fmt.Fprintln(digest, err == nil)
				continue
			}
			if row.Object += suffix(); row.Subject != "" {
				row.Subject += suffix()
			}
			if row.Relation == rules.Parent && r.IntN(3) == 0 {
				change := &picketv1.PermissionChange_Add{Add: &picketv1.Relationship{Object: row.Object, Relation: keys.ParentWalls, Subject: row.Subject}}
				_, err := f.WriteUnchecked(&request{Changes: []*picketv1.PermissionChange{{Change: change}}})
				fmt.Fprintln(digest, err == nil)
				continue
			}
			fmt.Fprintln(digest, f.act(randomAction(r, row)) == nil)
		}
		for _, op := range f.Keys(nil) {
			fmt.Fprintf(digest, "%q %q\n", op.Key, op.Value)
		}
	}
	require.Equal(t, "bd64636a66931a41f4a53399f2fc479d", fmt.Sprintf("%x", digest.Sum(nil)[:16]))
}
