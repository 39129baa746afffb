package permissions_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/rules"
)

func (f fixture) rename(from, to string) {
	f.NoLift = false
	_, err := f.WriteUnchecked(&request{Source: "directory", Changes: []*picketv1.PermissionChange{{
		Change: &picketv1.PermissionChange_CopyRestrictions{
			CopyRestrictions: &picketv1.CopyRestrictions{From: from, To: to, Vacated: true, Placed: true},
		},
	}}})
	require.NoError(f.t, err)
}

func (f fixture) feed(rows ...string) { f.write(&request{Source: "hr", AllowUnknown: true}, rows...) }

func TestARevocationFollowsEveryKindOfNameInAnyOrder(t *testing.T) {
	for _, c := range []struct{ kind, row, byHand string }{
		{"user", "doc:d,viewer,%s", "-doc:d,viewer,%s"},
		{"user", "folder:f,viewer,%s", "-folder:f,viewer,%s"},
		{"user", "group:g,member,%s", "-group:g,member,%s"},
		{"user", "%s,level,3", "%s,level,1"},
		{"user", "%s,level,3", "%s,level,0"},
		{"group", "doc:d,viewer,%s", "-doc:d,viewer,%s"},
		{"group", "%s,member,user:u", "-%s,member,user:u"},
		{"group", "group:g,member,%s", "-group:g,member,%s"},
		{"doc", "%s,viewer,user:u", "-%s,viewer,user:u"},
		{"doc", "%s,parent,folder:f", "-%s,parent,folder:f"},
		{"folder", "%s,viewer,group:g", "-%s,viewer,group:g"},
	} {
		for _, order := range []string{
			"revoke rename feed", "revoke feed rename feed", "rename feed revoke feed", "rename revoke feed",
			"revoke rename lag feed", "revoke lag feed rename feed", "revoke rename rename-again feed", "revoke rename feed rename feed",
			"rename feed revoke-new return feed",
		} {
			t.Run(fmt.Sprint(c.row, ": ", order), func(t *testing.T) {
				f, old, name := newFixture(t), c.kind+":old", c.kind+":new"
				f.feed(fmt.Sprintf(c.row, old))
				for step := range strings.FieldsSeq(order) {
					switch step {
					case "revoke":
						f.write(&request{}, fmt.Sprintf(c.byHand, old))
					case "revoke-new":
						f.write(&request{}, fmt.Sprintf(c.byHand, name))
					case "rename":
						f.rename(old, name)
					case "rename-again":
						f.rename(name, c.kind+":third")
						name = c.kind + ":third"
					case "return":
						f.rename(name, old)
						name = old
					case "feed":
						f.feed(fmt.Sprintf(c.row, name))
					case "lag": // a whole export that has neither name
						f.lack(fmt.Sprintf(c.row, old))
						f.lack(fmt.Sprintf(c.row, name))
					}
				}
				row := fmt.Sprintf(c.row, name)
				require.NotContains(t, f.rows(), row)
				f.write(&request{Source: "hr", Lift: true, AllowUnknown: true}, row)
				require.Contains(t, f.rows(), row, "it is listed, so a person can lift it")
			})
		}
	}
}

func (f fixture) lack(row string) {
	rows := &rules.Set{}
	require.NoError(f.t, rows.ReadCSV("row", strings.NewReader(row), nil))
	require.NoError(f.t, f.act(action{row: rows.Sorted()[0], verb: "lacks", by: "hr", mayLift: true}))
}

func TestARenamedUserGetsTheClearanceThatAPersonLeftThem(t *testing.T) {
	for row, held := range map[string]int{"user:new,level,3": 1, "user:new,level,2": 0} {
		f := newFixture(t)
		f.feed("user:old,level,3")
		f.write(&request{}, "user:old,level,2")
		f.rename("user:old", "user:new")
		require.Equal(t, []string{"user:old,level,2"}, f.rows(), "a rename grants nothing by itself")
		require.Len(t, f.write(&request{Source: "hr", AllowUnknown: true}, row).Held, held)
		require.Contains(t, f.rows(), "user:new,level,2")
	}
}

// The twin of a store with a rename is one without. The same feed then sends the same rows to both.
func TestARenameOpensNothingThatWasClosedUnderTheOldName(t *testing.T) {
	closed := 0
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 4))
		renamed, unchanged := newFixture(t), newFixture(t)
		var rows []rules.Rule
		var log []string
		for range 30 {
			a := randomAction(r, randomRow(r))
			log, rows = append(log, fmt.Sprintf("%+v\n", a)), append(rows, a.row)
			require.Equal(t, renamed.act(a) == nil, unchanged.act(a) == nil)
		}
		old := pick(r, "user:a", "group:g", "doc:1", "folder:f")
		renamed.rename(old, old+"-new")
		newRow := func(row rules.Rule) rules.Rule {
			for _, name := range []*string{&row.Object, &row.Subject} {
				if *name == old {
					*name += "-new"
				}
			}
			return row
		}
		for row := range unchanged.state().All() {
			if row.Source = ""; row.Restricts() {
				got, _ := renamed.state().Get(newRow(row))
				require.True(t, got.Object != "" && got.Value >= row.Value, "seed %d: %s is lost: %v", seed, row, log)
			}
		}
		for _, row := range slices.DeleteFunc(rows, func(row rules.Rule) bool { return row.Restricts() || row.Relation == rules.Parent }) {
			require.NoError(t, unchanged.act(action{row: row, verb: "has", by: "hr"}))
			require.NoError(t, renamed.act(action{row: newRow(row), verb: "has", by: "hr"}))
			want, granted := unchanged.state().Get(row)
			got, regranted := renamed.state().Get(newRow(row))
			require.True(t, (granted || !regranted) && got.Value <= want.Value, "seed %d: %s is open: %v", seed, got, log)
			if newRow(row) != row && (!granted || want.Value < row.Value) {
				closed++
			}
		}
	}
	require.Greater(t, closed, 100)
}

func randomRow(r *rand.Rand) rules.Rule {
	object, principal := pick(r, "doc:1", "folder:f"), pick(r, "user:a", "group:g")
	return pick(r,
		rules.Rule{Object: pick(r, "group:g", "group:h"), Relation: rules.Member, Subject: "user:a"},
		rules.Rule{Object: "group:h", Relation: rules.Member, Subject: "group:g"},
		rules.Rule{Object: object, Relation: rules.Viewer, Subject: principal},
		rules.Rule{Object: object, Relation: rules.Blocked, Subject: principal},
		rules.Rule{Object: "doc:1", Relation: rules.Parent, Subject: "folder:f"},
		rules.Rule{Object: pick(r, object, "user:a", "user:a"), Relation: rules.Level, Value: uint8(1 + r.IntN(3))},
		rules.Rule{Object: "user:a", Relation: rules.Suspended, Value: 1},
	)
}
