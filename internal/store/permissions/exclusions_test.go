package permissions_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// afterEnds is later than the ends that these tests set.
const afterEnds = 10

func (f fixture) reads(user, doc string) bool { return f.Rules().Reads("user:"+user, doc, afterEnds) }

var (
	readerNames  = []string{"ana", "ben", "cy"}
	closingKinds = []string{"until", "two ends", "revocation", "requires", "inherit", "blocked", "level"}
)

// A wandering is one text in two stores, which get the same moves. Only the first has a restriction.
type wandering struct {
	stores [2]fixture
	r      *rand.Rand
	doc    string
	story  []string
}

func (h *wandering) folder() string { return fmt.Sprint("folder:f", h.r.IntN(6)) }

func (h *wandering) principal() string {
	return pick(h.r, "user:ana", "user:ben", "user:cy", "group:g", "group:h", "group:all")
}

func (h *wandering) feed(rows ...string) {
	h.story = append(h.story, strings.Join(rows, " "))
	for _, f := range h.stores {
		if _, err := f.try(&request{Source: "hr", AllowUnknown: true}, rows...); err != nil {
			require.ErrorContains(f.t, err, "inside itself")
		}
	}
}

func newWandering(t *testing.T, seed uint64, protocol uint32) (_ *wandering, kind string) {
	h := &wandering{stores: [2]fixture{newFixture(t), newFixture(t)}, r: rand.New(rand.NewPCG(seed, 77)), doc: "doc:0"}
	f := h.stores[0]
	f.Protocol = protocol
	holder, principal := pick(h.r, "doc:0", "folder:f0", "folder:f1"), h.principal()
	grant := holder + ",viewer," + principal
	rows := []string{"doc:0,parent,folder:f0", "folder:f0,parent,folder:f1", "folder:f2,parent,folder:f1", "group:all,member,group:g", grant}
	for range 3 {
		rows = append(rows, pick(h.r, "group:g", "group:h")+",member,user:"+pick(h.r, readerNames...),
			h.folder()+",viewer,"+h.principal(), fmt.Sprint("folder:f", 2+h.r.IntN(4), ",viewer,", h.principal()))
	}
	h.feed(rows...)
	byHand := &request{AllowUnknown: true}
	switch kind = closingKinds[int(seed)%len(closingKinds)]; kind {
	case "two ends":
		h.feed("group:temps,member,"+principal, holder+",viewer,group:temps")
		f.writeTimed(keys.ByHand, "group:temps,member,"+principal+",7")
		fallthrough
	case "until":
		f.writeTimed(keys.ByHand, grant+",5")
	case "revocation":
		f.write(byHand, "-"+grant)
	default:
		f.write(byHand, holder+","+kind+","+map[string]string{"requires": "group:h", "inherit": "false", "blocked": principal, "level": "2"}[kind])
	}
	h.story = append(h.story, kind+" at "+grant)
	return h, kind
}

// move takes the text or a folder elsewhere, by one of the routes that a load has.
func (h *wandering) move() {
	object, to := pick(h.r, h.doc, h.doc, "folder:f0", "folder:f1", h.folder()), h.folder()
	if object == to {
		return
	}
	switch row := object + ",parent," + to; h.r.IntN(5) {
	case 0: // by way of no folder
		for _, stored := range h.stores[1].rows() {
			if strings.HasPrefix(stored, object+",parent,") {
				h.feed("-" + stored)
			}
		}
		h.feed(row)
	case 1: // to a folder that gets its viewer in the same write
		fresh := fmt.Sprint("folder:new", len(h.story))
		h.feed(object+",parent,"+fresh, fresh+",viewer,"+h.principal())
	case 2: // under a new id
		old := h.doc
		h.doc = fmt.Sprint("doc:", len(h.story))
		for _, placed := range []bool{false, true} {
			for _, f := range h.stores {
				_, err := f.tryLinks("hr", &copying{From: old, To: h.doc, Placed: placed, Vacated: true, Named: true, Declared: true})
				require.NoError(f.t, err)
			}
			h.feed(h.doc + ",parent," + to)
		}
	default:
		h.feed(row)
	}
}

func TestWhoeverOneRestrictionKeptFromATextStaysOutWhereverItMoves(t *testing.T) {
	atStake := map[string]int{}
	for seed := range uint64(700) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			h, kind := newWandering(t, seed, wire.Protocol)
			f, twin := h.stores[0], h.stores[1]
			keptOut := slices.DeleteFunc(slices.Clone(readerNames), func(user string) bool { return f.reads(user, h.doc) || !twin.reads(user, h.doc) })
			closing := h.story[len(h.story)-1]
			for range 6 {
				h.move()
				got, open := f.Rules(), twin.Rules()
				for _, user := range readerNames {
					reads, would := got.Reads("user:"+user, h.doc, afterEnds), open.Reads("user:"+user, h.doc, afterEnds)
					isBystander := strings.Contains(closing, "user:") && !strings.HasSuffix(closing, user) && slices.Index(closingKinds, kind) < 3
					if slices.Contains(keptOut, user) && would {
						atStake[kind]++
						require.False(t, reads, "%s reads after %q", user, h.story)
					} else if isBystander {
						require.Equal(t, would, reads, "%s, after %q", user, h.story)
					}
				}
			}
		})
	}
	for _, kind := range closingKinds {
		require.Greater(t, atStake[kind], 20, kind)
	}
}

// The digest is what release 0.3.0 made of these writes.
func TestMovesOfProtocol6KeepTheirMeaning(t *testing.T) {
	digest := sha256.New()
	for seed := range uint64(140) {
		h, _ := newWandering(t, seed, keys.LimitsProtocol)
		for range 8 {
			h.move()
		}
		for _, op := range h.stores[0].Keys(nil) {
			fmt.Fprintf(digest, "%q %q\n", op.Key, op.Value)
		}
	}
	require.Equal(t, "c0f8bcfeec7a08b1a6703249ec936dfe", fmt.Sprintf("%x", digest.Sum(nil)[:16]))
}

// newJob has a document in a folder on which carl's grant ends, and another folder that he views for good.
func newJob(t *testing.T, protocol uint32) fixture {
	f := newFixture(t)
	f.Protocol = protocol
	f.feed("doc:a,parent,folder:job", "folder:job,parent,folder:live", "folder:open,viewer,user:carl", "folder:open,viewer,user:ana")
	f.writeTimed("hr", "folder:job,viewer,user:carl,5")
	f.Protocol = wire.Protocol
	return f
}

func TestAnEndThatHasDepartedIsListedOnceAndHoldsUntilItIsLifted(t *testing.T) {
	for object, home := range map[string]string{"doc:a": "job", "folder:job": "live"} {
		f := newJob(t, wire.Protocol)
		before := f.rows()
		for _, folder := range []string{"staging", "open", home} {
			f.feed(object + ",parent,folder:" + folder)
			require.False(t, f.reads("carl", "doc:a"))
			require.Equal(t, []string{"folder:job,departure,user:carl"}, f.lines())
		}
		require.Equal(t, before, f.rows())
		require.True(t, f.Rules().Reads("user:carl", "doc:a", 4), "his grant has not ended yet")

		f.feed(object + ",parent,folder:open")
		f.liftListed("hr")
		require.Empty(t, f.lines())
		f.feed("folder:next,viewer,user:carl", object+",parent,folder:next")
		require.True(t, f.reads("carl", "doc:a"), "a person has let him in")
	}
}

// lines returns the rows that picket lift lists.
func (f fixture) lines() (rows []string) {
	for _, wish := range f.state().Wishes {
		if wish.Reason != picketv1.HeldChange_REASON_UNSPECIFIED {
			rows = append(rows, wish.Rule.String())
		}
	}
	return rows
}

func TestAnEndOfTheLastReleaseHoldsWhenAFolderAboveItMoves(t *testing.T) {
	f := newJob(t, keys.LimitsProtocol)
	f.feed("folder:live,parent,folder:open")
	require.False(t, f.reads("carl", "doc:a"))
	require.True(t, f.reads("ana", "doc:a"))
}

func TestALoadInSeveralWritesIsJudgedWithItsGrants(t *testing.T) {
	f, wall := newJob(t, wire.Protocol), "doc:a,blocked,"+keys.HoldPrefix+"1-moves"
	for _, row := range []string{wall, "doc:a,parent,folder:new", "folder:new,viewer,user:carl", "-" + wall} {
		f.feed(row)
	}
	require.False(t, f.reads("carl", "doc:a"))
}

func TestAFirstPlaceIsNoMove(t *testing.T) {
	f := newJob(t, wire.Protocol)
	f.write(&request{Source: "hr", Changes: []*picketv1.PermissionChange{timed("doc:b,viewer,user:carl,5")}}, "doc:b,parent,folder:open")
	require.True(t, f.reads("carl", "doc:b"))
}

func TestAnEndedReaderIsNoReaderOfMergedOrPrivateText(t *testing.T) {
	for _, ended := range []string{"folder:hr,viewer,group:hr,5", "group:hr,member,user:carl,5"} {
		f := newFixture(t)
		f.feed("doc:a,parent,folder:hr", "folder:hr,viewer,group:hr", "group:hr,member,user:carl", "doc:host,parent,folder:works", "folder:works,viewer,user:carl")
		f.writeTimed("hr", ended)
		f.move(&copying{From: "doc:a", To: "doc:host", Placed: true, Guessed: true, Named: true})
		require.False(t, f.reads("carl", "doc:host"), ended)
		f.feed("folder:hr,inherit,false", "folder:works,inherit,false", "doc:a,parent,folder:works")
		require.False(t, f.reads("carl", "doc:a"), ended)
	}
}

func TestARevokedUserWhoIsSuspendedDuringAMoveStaysOut(t *testing.T) {
	f := newPayrollWithoutAna(t)
	f.write(&request{}, "user:ana,suspended,true")
	f.moveInto("general", &copying{From: "doc:0", To: "doc:1", Vacated: true, Strict: true})
	f.write(&request{}, "user:ana,suspended,false")
	require.Equal(t, []string{"ben"}, f.whoReads("doc:1"))
}

func TestALateMoveUndoesNoRevocationOfItsFolder(t *testing.T) {
	f := newFixture(t, "doc:a,parent,folder:board", "folder:board,viewer,user:ben", "folder:open,viewer,user:ben")
	sent := f.Point()
	f.write(&request{}, "-folder:board,viewer,user:ben")
	f.Basis = sent
	_, err := f.try(&request{}, "doc:a,parent,folder:open")
	require.Equal(t, refusal.StaleBasis, refusal.ReasonOf(err))
}

func TestALateMoveUndoesNoRevocationOfAFoldersParent(t *testing.T) {
	for _, cut := range []string{"folder:minutes,parent,folder:board", "folder:board,parent,folder:top"} {
		f := newFixture(t, "doc:a,parent,folder:minutes", "folder:minutes,parent,folder:board", "folder:board,parent,folder:top",
			"folder:top,viewer,user:ben", "folder:open,viewer,user:ben")
		sent := f.Point()
		f.write(&request{}, "-"+cut)
		f.Basis = sent
		_, err := f.try(&request{}, "doc:a,parent,folder:open")
		require.Equal(t, refusal.StaleBasis, refusal.ReasonOf(err), cut)

		f.Basis = f.Point()
		f.write(&request{}, "doc:a,parent,folder:open")
		require.True(t, f.reads("ben", "doc:a"), cut)
	}
}

func (f fixture) endMany(format string, n int) {
	req := &request{Source: "hr"}
	for i := range n {
		req.Changes = append(req.Changes, timed(fmt.Sprintf(format, i)+",5"))
	}
	f.write(req)
}

func TestTheReadsOfMovesGrowWithMovesPlusEnds(t *testing.T) {
	reads := func(moves, ends int) int {
		f := newJob(t, wire.Protocol)
		f.endMany("folder:job,viewer,user:u%d", ends)
		var rows []string
		for i := range moves {
			f.feed(fmt.Sprint("folder:c", i, ",parent,folder:job"), fmt.Sprint("doc:", i, ",parent,folder:c", i))
			rows = append(rows, fmt.Sprint("doc:", i, ",parent,folder:open"))
		}
		f.Reads = 0
		f.feed(rows...)
		return f.Reads
	}
	require.Equal(t, reads(40, 50)-reads(10, 50), reads(40, 200)-reads(10, 200))
}

func TestAFoldersMoveReadsNoEndThatLiesElsewhere(t *testing.T) {
	reads := func(ends int) int {
		f := newJob(t, wire.Protocol)
		f.endMany("doc:other%d,viewer,user:carl", ends)
		f.Reads = 0
		f.feed("folder:live,parent,folder:open")
		return f.Reads
	}
	require.Equal(t, reads(1), reads(300))
}

func TestAFolderWithVeryManyEndsInsideTakesNoNewViewer(t *testing.T) {
	f := newJob(t, wire.Protocol)
	var rows []string
	for i := range 5001 {
		rows = append(rows, fmt.Sprint("doc:", i, ",parent,folder:job"))
	}
	f.feed(rows...)
	f.feed("folder:live,viewer,user:boss", "folder:open,viewer,user:boss")
	f.endMany("doc:%d,viewer,user:ana", len(rows))
	f.feed("folder:job,parent,folder:open")
	require.False(t, f.reads("ana", "doc:7"))
	require.False(t, f.reads("carl", "doc:7"))
	require.Equal(t, []string{"folder:job,departure,user:*", "folder:job,departure,user:carl"}, f.lines())
	f.feed("folder:job,parent,folder:live", "doc:8,parent,folder:open")
	require.True(t, f.reads("boss", "doc:7"))
	require.False(t, f.reads("ana", "doc:8"))
}

func TestACopyWhoseOriginalLeavesLaterKeepsOutTheRevoked(t *testing.T) {
	f := newPayrollWithoutAna(t)
	f.moveInto("general", &copying{From: "doc:0", To: "doc:1", Vacated: true, Guessed: true, Placed: true, Unchanged: true, Strict: true})
	require.Equal(t, []string{"ben"}, f.whoReads("doc:1"))
}

func TestAMoveThatIsHeldBackBringsTheEndsOfItsFolder(t *testing.T) {
	f := newJob(t, wire.Protocol)
	f.write(&request{}, "doc:b,parent,folder:open")
	f.feed("doc:b,parent,folder:job")
	require.False(t, f.reads("carl", "doc:b"))
	require.True(t, f.reads("ana", "doc:b"))
}

func TestAnEndThatHasOutlastedItsGrantHoldsUnderAFirstParent(t *testing.T) {
	f := newJob(t, wire.Protocol)
	f.lack("folder:job,viewer,user:carl")
	f.feed("folder:live,parent,folder:open")
	require.False(t, f.reads("carl", "doc:a"))
}

func TestAnEndOfTheLastReleaseHoldsBeforeTheIndexHasReachedIt(t *testing.T) {
	for _, move := range []string{"folder:live,parent,folder:open", "doc:b,parent,folder:open"} {
		f := newJob(t, keys.LimitsProtocol)
		f.Protocol = keys.LimitsProtocol
		f.feed("doc:b,viewer,user:carl")
		f.writeTimed("hr", "doc:b,viewer,user:carl,5")
		var rows []string
		for i := 0; len(rows) < 21_000; i++ { // more than one step's worth, and all stored before the ends
			if doc := fmt.Sprint("doc:x", i); string(keys.FactPrefix(doc)[:2]) < string(keys.FactPrefix("doc:b")[:2]) {
				rows = append(rows, doc+",viewer,user:ana")
			}
		}
		for part := range slices.Chunk(rows, 5000) {
			f.feed(part...)
		}
		f.Protocol = wire.Protocol
		f.feed(move)
		doc := map[bool]string{true: "doc:b", false: "doc:a"}[strings.HasPrefix(move, "doc:")]
		require.False(t, f.reads("carl", doc), move)
		require.True(t, f.reads("ana", doc), move)
	}
}

func TestAnEndThatOutlastedItsGrantInTheLastReleaseHoldsUnderAFirstParent(t *testing.T) {
	f := newJob(t, keys.LimitsProtocol)
	f.Protocol = keys.LimitsProtocol
	f.lack("folder:job,viewer,user:carl")
	f.Protocol = wire.Protocol
	f.feed("folder:live,parent,folder:open")
	require.False(t, f.reads("carl", "doc:a"))
}

func TestAnEndThatAwaitsItsGrantComesWithAFirstPlace(t *testing.T) {
	f := newJob(t, wire.Protocol)
	f.write(&request{Source: "hr", AllowUnknown: true, Changes: []*picketv1.PermissionChange{timed("doc:b,viewer_until,user:carl,5")}})
	f.feed("doc:b,parent,folder:open")
	require.True(t, f.reads("carl", "doc:b"))
}

func TestASuspectedRevocationHoldsWhenItsFileMovesOn(t *testing.T) {
	for name, moveOn := range map[string]func(fixture) string{
		"by a row":  func(f fixture) string { f.feed("doc:1,parent,folder:general"); return "doc:1" },
		"by folder": func(f fixture) string { f.feed("folder:pay,parent,folder:general"); return "doc:1" },
		"by a new id": func(f fixture) string {
			f.moveInto("general", &copying{From: "doc:1", To: "doc:2", Vacated: true, Strict: true})
			return "doc:2"
		},
	} {
		f := newShare(t, "folder:general,viewer,user:ana", "folder:general,viewer,user:ben", "doc:0,viewer,user:ana")
		f.write(&request{}, "-doc:0,viewer,user:ana")
		f.moveInto("pay", &copying{From: "doc:0", To: "doc:1", Vacated: true, Provisional: true})
		require.Equal(t, []string{"ben"}, f.whoReads(moveOn(f)), name)
	}
}

func TestAThingsOwnEndHoldsWhereverItGoes(t *testing.T) {
	for _, holder := range []string{"folder:job", "doc:a"} {
		f := newFixture(t)
		f.feed("doc:a,parent,folder:job", "folder:job,parent,folder:live", "folder:open,viewer,user:carl", "folder:next,viewer,user:carl")
		f.writeTimed("hr", holder+",viewer,user:carl,99")
		before := f.rows()
		for _, folder := range []string{"staging", "open", "next"} {
			f.feed("folder:job,parent,folder:" + folder)
			require.False(t, f.Rules().Reads("user:carl", "doc:a", 100), "%s in %s", holder, folder)
		}
		f.feed("folder:job,parent,folder:live")
		require.Equal(t, before, f.rows(), holder)
		require.True(t, f.Rules().Reads("user:carl", "doc:a", 98), holder)

		f.feed("folder:job,parent,folder:open")
		wall := "folder:job,blocked," + keys.HoldPrefix + "1-moves"
		for _, row := range []string{
			"folder:job,parent,folder:renamed", "folder:renamed,viewer,user:carl",
			wall, "folder:job,parent,folder:staging", "folder:staging,viewer,user:carl", "-" + wall,
		} {
			f.feed(row)
			require.False(t, f.Rules().Reads("user:carl", "doc:a", 100), "%s after %s", holder, row)
		}
	}
}

func TestAFirstParentInALoadOfSeveralWritesIsJudgedAsInOne(t *testing.T) {
	for object, home := range map[string]string{"doc:d": "", "folder:job": "doc:d,parent,folder:job"} {
		f := newFixture(t)
		f.feed("doc:d,viewer,group:temps", "group:temps,member,user:carl", "folder:open,viewer,group:staff", "doc:d,viewer,user:ben")
		if home != "" {
			f.feed(home)
		}
		f.write(&request{}, "-doc:d,viewer,group:temps")
		f.writeTimed("hr", "doc:d,viewer,user:ben,5")

		// Cy's end and Di's revocation come with the load, as an export's do, so the parent is no move from under them.
		wall := object + ",blocked," + keys.HoldPrefix + "1-moves"
		f.write(&request{Source: "hr", AllowUnknown: true, Changes: []*picketv1.PermissionChange{timed("doc:d,viewer_until,user:cy,5")}})
		f.feed(wall)
		f.feed(object + ",parent,folder:open")
		f.write(&request{AllowUnknown: true}, "-doc:d,viewer,user:di")
		f.writeTimed("hr", "doc:d,viewer,user:cy,5")
		for _, user := range []string{"ana", "ben", "carl", "cy", "di"} {
			f.feed("group:staff,member,user:" + user)
		}
		f.feed("-" + wall)
		for user, reads := range map[string]bool{"ana": true, "ben": false, "carl": false, "cy": true, "di": true} {
			require.Equal(t, reads, f.Rules().Reads("user:"+user, "doc:d", 100), "%s, with a parent for %s", user, object)
		}
	}
}

func TestAMoveIsJudgedByTheMembershipsThatItsWriteEndsWith(t *testing.T) {
	f := newJob(t, wire.Protocol)
	f.feed("folder:new,viewer,group:staff", "group:staff,member,user:ana")
	f.feed("doc:a,parent,folder:new", "group:staff,member,user:carl")
	require.False(t, f.reads("carl", "doc:a"))
	require.True(t, f.reads("ana", "doc:a"))
}
