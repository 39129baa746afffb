package permissions_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/ingest/rules"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// timed returns the change of a row whose fourth cell is a time in microseconds, or "never".
func timed(row string) *picketv1.PermissionChange {
	cells := strings.Split(row, ",")
	until, _ := strconv.ParseInt(cells[3], 10, 64)
	return &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Add{Add: &picketv1.Relationship{
		Object: cells[0], Relation: cells[1], Subject: cells[2], Until: keys.EndTimestamp(until), NeverEnds: cells[3] == "never",
	}}}
}

func (f fixture) tryTimed(req *request, row string) (*picketv1.WritePermissionsResponse, error) {
	req.Changes = append(req.Changes, timed(row))
	return f.try(req)
}

func (f fixture) writeTimed(source, row string) *picketv1.WritePermissionsResponse {
	f.t.Helper()
	resp, err := f.tryTimed(&request{Source: source}, row)
	require.NoError(f.t, err)
	return resp
}

// until returns the end of a viewer or a member, or 0.
func (f fixture) until(object, subject string) int64 {
	end := rules.Rule{Object: object, Relation: rules.ViewerEnd, Subject: subject}
	if strings.HasPrefix(object, "group:") {
		end.Relation = rules.MemberEnd
	}
	end, _ = f.state().Get(end)
	return end.Until
}

// A ledger has how strict each source has asked one restriction to be. The strictest holds.
type ledger map[string]int

func (l ledger) strictest() (strength int, sources []string) {
	for source, asked := range l {
		if asked > strength {
			strength, sources = asked, nil
		}
		if asked == strength && asked > 0 {
			sources = append(sources, source)
		}
	}
	return strength, sources
}

// A word is what one source says about the restriction.
type word struct {
	source                                  string
	strength                                int
	missing, noLift, inDoubt, authoritative bool
}

// hear reports whether the write is allowed. A level is the one kind that its source can't lower merely by saying so.
func (l ledger) hear(w word, isLevel bool) bool {
	now, sources := l.strictest()
	has, owns := slices.Contains(sources, w.source), w.authoritative && !w.inDoubt
	switch {
	case w.strength >= now:
		l[w.source] = w.strength
	case w.source == keys.ByHand && w.noLift:
		return false
	case w.source == keys.ByHand:
		clear(l)
		l[w.source] = w.strength
	case has && len(sources) == 1 && (owns || !w.missing && !w.noLift && !isLevel):
		l[w.source] = w.strength
	case has && w.missing && !w.inDoubt && slices.ContainsFunc(sources, func(s string) bool { return s != w.source && s != keys.ByHand }):
		delete(l, w.source)
	case !has:
		l[w.source] = max(l[w.source], w.strength)
	}
	return true
}

func TestLimitsAndAuthoritativeLoadsMatchALedger(t *testing.T) {
	const latest = 4
	rows := []rules.Rule{
		{Object: "doc:a", Relation: rules.ViewerEnd, Subject: "user:ana"},
		{Object: "group:g", Relation: rules.MemberEnd, Subject: "user:ana"},
		{Object: "doc:a", Relation: rules.Level},
		{Object: "folder:f", Relation: rules.Requires, Subject: "group:g"},
		{Object: "folder:f", Relation: rules.Inherit, Subject: "false"},
		{Object: "doc:a", Relation: rules.Blocked, Subject: "user:ben"},
	}
	weakened := 0
	for seed := range uint64(120) {
		f, r, want, row := newFixture(t), rand.New(rand.NewPCG(seed, 42)), ledger{}, rows[int(seed)%len(rows)]
		isEnd := strings.HasSuffix(row.Relation.String(), "_until")
		grant := row.Object + "," + strings.TrimSuffix(row.Relation.String(), "_until") + "," + row.Subject
		var history []word
		for range 50 {
			w := word{source: pick(r, keys.ByHand, "hr", "hr", "legal"), strength: r.IntN(latest), noLift: r.IntN(4) == 0}
			if !isEnd && row.Relation != rules.Level {
				w.strength %= 2
			}
			if w.source != keys.ByHand {
				w.missing, w.inDoubt, w.authoritative = w.strength == 0 && r.IntN(3) > 0, r.IntN(4) == 0, !w.noLift && r.IntN(2) == 0
			}
			step := rules.Step{Rule: row, Remove: w.strength == 0, Missing: w.missing}
			if row.Relation == rules.Level {
				step.Value = uint8(w.strength)
			}
			change := step.Change()
			if isEnd && w.strength > 0 {
				change = timed(fmt.Sprint(grant, ",", latest-w.strength))
			} else if isEnd && !w.missing {
				change = timed(grant + ",never")
			}
			history, f.NoLift = append(history, w), w.noLift
			before, _ := want.strictest()
			_, err := f.try(&request{
				Source: w.source, KeepPins: w.inDoubt, Authoritative: w.authoritative, AllowUnknown: true, Changes: []*picketv1.PermissionChange{change},
			})
			require.Equal(t, want.hear(w, row.Relation == rules.Level), err == nil, "seed %d: %+v: %v", seed, history, err)
			if isEnd { // no word about the grant alone touches its end
				f.NoLift = true
				f.write(&request{Source: pick(r, keys.ByHand, "hr", "scim"), AllowUnknown: true}, pick(r, grant, "-"+grant))
			}

			stored, isThere := f.state().Get(row)
			got := int(stored.Value)
			if isThere && row.Relation != rules.Level {
				got = max(1, int(latest-stored.Until)%latest)
			}
			after, _ := want.strictest()
			require.Equal(t, after, got, "seed %d: %v after %+v", seed, row, history)
			if after < before && w.source != keys.ByHand {
				weakened++
			}
		}
	}
	require.Greater(t, weakened, 100)
}

func TestAPersonsEndGoesWithItsGrantOnlyIfTheyMayLiftIt(t *testing.T) {
	for _, c := range []struct {
		source string
		noLift bool
		want   int64
	}{{keys.ByHand, false, 0}, {keys.ByHand, true, 5}, {"hr", false, 5}} {
		f := newFixture(t)
		f.writeTimed(c.source, "doc:a,viewer,user:carl,5")
		f.NoLift = c.noLift
		f.write(&request{}, "-doc:a,viewer,user:carl", "doc:a,viewer,user:carl")
		require.Equal(t, c.want, f.until("doc:a", "user:carl"), c)
	}
}

func TestALaterEndOfAnotherSourceWaitsForALift(t *testing.T) {
	f := newFixture(t)
	f.writeTimed(keys.ByHand, "group:g,member,user:carl,5")
	require.Len(t, f.writeTimed("hr", "group:g,member,user:carl,9").Held, 1)
	require.EqualValues(t, 5, f.until("group:g", "user:carl"))
	f.liftListed("hr")
	require.EqualValues(t, 9, f.until("group:g", "user:carl"))
}

func TestNoLateWriteLiftsALimit(t *testing.T) {
	for _, late := range []string{"doc:a,viewer,user:carl,9", "doc:a,viewer,user:carl,never", "-folder:f,requires,group:g", "-folder:f,inherit,false"} {
		f := newFixture(t, "doc:a,parent,folder:f", "group:g,member,user:ana")
		limit := func() {
			f.writeTimed(keys.ByHand, "doc:a,viewer,user:carl,5")
			f.write(&request{}, "folder:f,requires,group:g", "folder:f,inherit,false")
		}
		limit()
		sent := f.Point()
		limit() // which changes nothing
		f.Basis = sent
		var err error
		if strings.HasPrefix(late, "-") {
			_, err = f.try(&request{}, late)
		} else {
			_, err = f.tryTimed(&request{}, late)
		}
		require.Equal(t, refusal.StaleBasis, refusal.ReasonOf(err), late)
		_, err = f.try(&request{AllowUnknown: true}, "doc:a,parent,folder:open")
		require.Equal(t, refusal.StaleBasis, refusal.ReasonOf(err))
	}
}

func TestLimitsAreRefusedBeforeTheirProtocol(t *testing.T) {
	f := newFixture(t)
	f.Protocol = keys.LimitsProtocol - 1
	f.write(&request{}, "doc:a,viewer,group:g")
	f.refuses(connect.CodeFailedPrecondition, &request{}, "doc:a,requires,group:g")
	f.refuses(connect.CodeFailedPrecondition, &request{}, "-doc:a,inherit,false")
	f.refuses(connect.CodeFailedPrecondition, &request{Source: "hr", Authoritative: true}, "doc:a,viewer,user:ana")
	f.refuses(connect.CodeFailedPrecondition, &request{Changes: []*picketv1.PermissionChange{timed("doc:a,viewer,user:ana,5")}})
	require.Equal(t, []string{"doc:a,viewer,group:g"}, f.rows())
}

func TestLimitsReachEveryNewNameBeforeOrAfterTheMove(t *testing.T) {
	for _, movesFirst := range []bool{false, true} {
		f := newFixture(t, "doc:old,viewer,user:carl", "group:g,member,user:carl")
		move := func() {
			f.move(&copying{From: "doc:old", To: "doc:new", Vacated: true})
			f.rename("user:carl", "user:karl")
			f.rename("group:g", "group:h")
		}
		if f.writeTimed("hr", "doc:new,viewer,user:karl,3"); movesFirst {
			move()
		}
		f.writeTimed("hr", "doc:old,viewer,user:carl,5")
		f.writeTimed("hr", "group:g,member,user:carl,7")
		if f.feed("doc:old,requires,group:g", "doc:old,inherit,false"); !movesFirst {
			move()
		}
		require.EqualValues(t, 5, f.until("doc:new", "user:carl"))
		require.EqualValues(t, 3, f.until("doc:new", "user:karl"), "an earlier end stays")
		require.EqualValues(t, 7, f.until("group:h", "user:karl"))
		require.Subset(t, f.rows(), []string{"doc:new,requires,group:g", "doc:new,inherit,false"})
	}
}

func TestSuspectedLimitsStandUntilTheyAreReleased(t *testing.T) {
	for _, release := range []bool{false, true} {
		f := newFixture(t, "folder:hr,inherit,false", "folder:hr,requires,group:g", "doc:new,parent,folder:open")
		f.place(keys.FolderSource, "doc:old", "hr")
		f.writeTimed(keys.ByHand, "doc:old,viewer,user:carl,5")
		f.writeTimed("hr", "doc:new,viewer,user:carl,9")
		before := f.rows()
		f.move(&copying{From: "doc:old", To: "doc:new", Provisional: true})
		limited := append(slices.Clone(before), "doc:new,inherit,false", "doc:new,requires,group:g")
		f.writeTimed("hr", "doc:new,viewer,user:carl,9")
		require.ElementsMatch(t, limited, f.rows())
		require.EqualValues(t, 5, f.until("doc:new", "user:carl"))

		require.NoError(t, f.Answer(&wire.Answer{Release: release, Hops: []*wire.Hop{{Giver: "doc:old", Taker: "doc:new"}}, Objects: []string{"doc:new"}}))
		require.ElementsMatch(t, map[bool][]string{false: limited, true: before}[release], f.rows())
		require.Equal(t, map[bool]int64{false: 5, true: 9}[release], f.until("doc:new", "user:carl"))
	}
}

// newCompany has one feed's tree, with a document in a private folder.
func newCompany(t *testing.T) fixture {
	f := newFixture(t)
	f.feed("folder:all,viewer,group:staff", "folder:hr,parent,folder:all", "folder:hr,inherit,false", "folder:hr,viewer,group:hr",
		"folder:pay,parent,folder:hr", "folder:hr2,inherit,false", "folder:hr2,viewer,group:hr",
		"folder:site,inherit,false", "folder:site,viewer,group:staff", "doc:a,parent,folder:pay")
	return f
}

func TestWhatLeavesAPrivateFolderStaysPrivateUntilItIsBack(t *testing.T) {
	for move, keeps := range map[string]bool{
		"doc:a,parent,folder:hr": false, "doc:a,parent,folder:hr2": false,
		"doc:a,parent,folder:all": true, "doc:a,parent,folder:site": true, "-doc:a,parent,folder:pay": true,
	} {
		f := newCompany(t)
		before := f.rows()
		f.feed(move)
		require.Equal(t, keeps, slices.Contains(f.rows(), "doc:a,inherit,false"), move)
		f.feed("doc:a,parent,folder:pay")
		if strings.HasSuffix(move, "site") { // now it has left that private folder too
			f.liftListed("hr")
		}
		require.Equal(t, before, f.rows(), move)
		require.Empty(t, f.state().Wishes)
	}
}

func TestAMoveOutlastsNoEndOfItsFolder(t *testing.T) {
	for row, viewsNext := range map[string]bool{
		"folder:next,viewer,user:carl,5": true, "folder:next,viewer,user:ana,never": false,
		"folder:next,viewer,user:carl,6": true, "folder:next,viewer,group:all,never": true,
	} {
		f := newFixture(t, "group:all,member,user:carl")
		f.writeTimed("hr", "folder:job,viewer,user:carl,5")
		f.writeTimed("hr", row)
		f.feed("doc:a,parent,folder:job", "doc:a,parent,folder:next")
		require.Equal(t, viewsNext, f.Rules().Reads("user:carl", "doc:a", 4), row)
		require.False(t, f.Rules().Reads("user:carl", "doc:a", 5), row)
	}
}

func TestAnAuthoritativeSourceKeepsOnlyWhatOthersHaveSet(t *testing.T) {
	f := newCompany(t)
	f.feed("folder:hr,blocked,group:temps", "folder:hr,level,3", "folder:hr,requires,group:vetted", "group:temps,member,user:tom")
	f.write(&request{Source: "legal", AllowUnknown: true}, "folder:pay,blocked,user:ben", "folder:pay,level,1", "doc:b,blocked,group:temps")
	owner := func() *request { return &request{Source: "hr", Authoritative: true} }
	f.NoLift = true
	f.refuses(connect.CodePermissionDenied, owner(), "doc:a,parent,folder:all")
	f.NoLift = false
	before := f.rows()
	f.write(owner(), "doc:a,parent,folder:all", "-group:temps,member,user:tom")
	added := slices.DeleteFunc(f.rows(), func(row string) bool { return slices.Contains(before, row) })
	require.ElementsMatch(t, []string{"doc:a,parent,folder:all", "doc:a,blocked,user:ben", "doc:a,level,1", "doc:b,blocked,user:tom"}, added)

	f.feed("doc:c,parent,folder:pay", "doc:c,level,5")
	f.write(owner(), "doc:c,parent,folder:all", "doc:c,level,0", "doc:c,level,0")
	require.Contains(t, f.rows(), "doc:c,level,1", "the other's level lay beneath the source's own")
}
