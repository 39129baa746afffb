package permissions_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/rules"
)

// liftListed applies what is held back for the sources, in the order of picket lift.
func (f fixture) liftListed(sources ...string) {
	req := &request{Lift: true, AllowUnknown: true}
	held := f.state().Wishes
	slices.SortFunc(held, func(a, b rules.Wish) int { return rules.CompareRules(a.Rule, b.Rule) })
	for _, wish := range held {
		if wish.Reason != picketv1.HeldChange_REASON_UNSPECIFIED && slices.Contains(sources, wish.Source) {
			req.Changes = append(req.Changes, wish.Change())
		}
	}
	if len(req.Changes) > 0 {
		f.write(req)
	}
}

func TestNoLiftGoesBelowWhatAnotherFeedHasLoweredTo(t *testing.T) {
	for seed := range uint64(300) {
		f, r, wants := newFixture(t), rand.New(rand.NewPCG(seed, 12)), map[string]uint8{}
		level := func() uint8 {
			row, _ := f.state().Get(rules.Rule{Object: "doc:a", Relation: rules.Level})
			return row.Value
		}
		for range 25 {
			feed, was := pick(r, twinFeeds...), level()
			if r.IntN(4) > 0 {
				wants[feed] = uint8(1 + r.IntN(3))
				f.write(&request{Source: feed, AllowUnknown: true}, fmt.Sprint("doc:a,level,", wants[feed]))
				continue
			}
			f.liftListed(feed)
			for other, wanted := range wants {
				if wanted == was && level() < was { // the level that was listed
					delete(wants, other)
				}
				require.GreaterOrEqual(t, level(), wants[other], "seed %d", seed)
			}
		}
		for range twinFeeds {
			for _, feed := range twinFeeds {
				f.write(&request{Source: feed, AllowUnknown: true}, "doc:a,level,1")
			}
			f.liftListed(twinFeeds...)
		}
		require.EqualValues(t, 1, level(), "seed %d", seed)
	}
}

func TestAFoldersLevelIsKeptBeneathADocumentsOwn(t *testing.T) {
	for _, own := range []string{"doc:a,level,1", "doc:a,level,2", "doc:a,level,3"} {
		for to, isKept := range map[string]bool{"folder:open": true, "folder:sealed": false} {
			f := newFixture(t, "folder:secret,level,2", "folder:sealed,level,2")
			f.write(&request{Source: "dms"}, "doc:a,parent,folder:secret")
			f.feed(own)
			f.write(&request{Source: "dms", AllowUnknown: true}, "doc:a,parent,"+to)
			f.feed("doc:a,level,3")
			f.lack("doc:a,level,3")
			f.liftListed("hr")
			require.Equal(t, isKept, slices.Contains(f.rows(), "doc:a,level,2"), "%s, to %s", own, to)
			require.NoError(t, f.act(action{row: rules.Rule{Object: "doc:a", Relation: rules.Level}, verb: "lacks", by: "dms", mayLift: true}))
			f.liftListed("hr", "dms")
			require.NotContains(t, f.rows(), "doc:a,level,2")
		}
	}
}

func TestLiftingPassesOverAWallThatAnotherNameIsStillBehind(t *testing.T) {
	const wall, member, copied = "doc:a,blocked,group:traders", "group:traders,member,user:kim", "doc:a,blocked,user:Kim"
	for _, link := range []*picketv1.CopyRestrictions{
		{From: "user:kim", To: "user:Kim", Vacated: true}, {From: "user:kim", To: "user:Kim", Guessed: true},
	} {
		for _, rows := range [][]string{{wall, member}, {member, wall}} {
			for linkAfter := range rows {
				f := newFixture(t, "doc:a,viewer,user:Kim")
				for i, row := range rows {
					if f.feed(row); i == linkAfter {
						_, err := f.WriteUnchecked(&request{Source: "directory", Changes: []*picketv1.PermissionChange{{
							Change: &picketv1.PermissionChange_CopyRestrictions{CopyRestrictions: link},
						}}})
						require.NoError(t, err)
					}
				}
				f.liftListed(hand, "directory", "scim", "hr")
				require.Contains(t, f.rows(), copied)
				f.lack(rows[0])
				f.liftListed(hand, "directory", "scim", "hr")
				require.NotContains(t, f.rows(), copied, "%v after row %d of %q: %v", link, linkAfter, rows, f.describe())
			}
		}
	}
}

func TestAFoldersLevelOutlastsWhatTheMovingFeedSaysOfTheDocuments(t *testing.T) {
	for seed := range uint64(200) {
		f, r := newFixture(t, "folder:secret,level,2"), rand.New(rand.NewPCG(seed, 50))
		own := rules.Rule{Object: "doc:a", Relation: rules.Level}
		lack := func(feed string) {
			require.NoError(t, f.act(action{row: own, verb: "lacks", by: feed, mayLift: true}))
		}
		f.feed("doc:a,level,3")
		for _, folder := range []string{"secret", "open"} {
			f.write(&request{Source: "dms", AllowUnknown: true}, "doc:a,parent,folder:"+folder)
		}
		for range 12 {
			switch feed := pick(r, "dms", "hr", "legal"); r.IntN(3) {
			case 0:
				f.write(&request{Source: feed, AllowUnknown: true}, fmt.Sprint("doc:a,level,", 1+r.IntN(3)))
			case 1:
				lack(feed)
			default:
				f.liftListed("hr", "legal")
			}
			row, _ := f.state().Get(own)
			require.GreaterOrEqual(t, row.Value, uint8(2), "seed %d", seed)
		}
		for range 4 {
			for _, feed := range []string{"dms", "hr", "legal"} {
				lack(feed)
				f.liftListed(feed)
			}
		}
		_, stays := f.state().Get(own)
		require.False(t, stays, "seed %d", seed)
	}
}

func TestALeaverWithTooManyWallsToCopyStaysBehindThem(t *testing.T) {
	const membership = "group:walled,member,user:ben"
	f := newFixture(t)
	f.feed(membership, "doc:0,viewer,user:ben", "doc:own,viewer,group:walled", "doc:last,blocked,group:walled")
	var walls []string
	for i := range 10_000 {
		walls = append(walls, fmt.Sprint("doc:", i, ",blocked,group:walled"))
	}
	f.feed(walls...)
	for range 2 {
		f.feed(membership)
		require.True(t, f.reads("ben", "doc:own"))
		require.Empty(t, f.state().Wishes)
		f.lack(membership)
		f.lack(membership)
		require.Equal(t, 1, len(f.state().Wishes)) //nolint:testifylint // Len would print them all
		require.False(t, f.reads("ben", "doc:own") || f.reads("ben", "doc:0"))
	}
	f.NoLift = true
	f.write(&request{}, "-"+membership)
	require.False(t, f.reads("ben", "doc:0"))
	f.NoLift = false
	f.liftListed(hand)
	require.True(t, f.reads("ben", "doc:0"))
}
