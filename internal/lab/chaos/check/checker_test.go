package check

import (
	"io"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/chaos/history"
)

type (
	request  = picketv1.SearchRequest
	response = picketv1.SearchResponse
)

type story struct {
	name   string
	breaks []Rule
	tell   func(*script)
}

func breaks(rules ...Rule) []Rule { return rules }

func waits(req *request, _ *response)    { req.WaitForIndex = true }
func partial(_ *request, resp *response) { resp.Partial = true }

var leaks = []story{
	{"a right answer", nil, func(s *script) { s.finds(); s.get(memo(1)) }},
	{"a group cycle keeps access alive", breaks(Allowed), func(s *script) { s.permit(revoke()); s.finds() }},
	{"a wall on a folder", breaks(Allowed), func(s *script) { s.permit(add("folder:sub", "blocked", "group:team")); s.finds() }},
	{"a level on a folder", breaks(Allowed), func(s *script) { s.permit(level("folder:top", 2), level("user:ana", 1)); s.finds() }},
	{"a level that is met", nil, func(s *script) { s.permit(level("folder:top", 2), level("user:ana", 2)); s.finds() }},
	{"a moved folder", breaks(Allowed), func(s *script) { s.permit(add("folder:sub", "parent", "folder:vault")); s.finds() }},
	{"a suspended user", breaks(Allowed), func(s *script) {
		s.permit(&picketv1.PermissionChange{Change: &picketv1.PermissionChange_Suspend{Suspend: "user:ana"}})
		s.get(memo(1))
	}},
	{"a superseded version", breaks(Allowed), func(s *script) { s.put(2); s.finds() }},
	{"a retracted document", breaks(Allowed), func(s *script) { s.retract(); s.finds() }},
	{"a retracted chunk", breaks(Allowed), func(s *script) { s.retract(1); s.finds() }},
	{"a retracted chunk in GetDocument", breaks(Allowed), func(s *script) { s.retract(5); s.get(memo(1)) }},
	{"another version's text", breaks(Text), func(s *script) { s.finds(func(_ *request, r *response) { r.Results[1].Text = "x" }) }},
	{"another version's text in GetDocument", breaks(Text), func(s *script) { s.get(memo(2)) }},
	{"two snapshots", breaks(Text), func(s *script) { s.finds(func(_ *request, r *response) { r.Results[1].Snapshot = "x" }) }},
	{"expired", breaks(Unexpired), func(s *script) { s.expire(2 * time.Millisecond); s.finds() }},
	{"a nanosecond from expiry", nil, func(s *script) { s.expire(2*time.Millisecond + 1); s.finds() }},
	{"an inherited expiry", breaks(Unexpired), func(s *script) { s.expire(0); s.put(2); s.search(2, []uint32{0, 1}) }},
}

var snapshots = []story{
	{"misses an acknowledged revocation", breaks(Fresh), func(s *script) { s.permit(revoke()); s.finds().Point.Permissions-- }},
	{"misses an acknowledged retraction", breaks(Fresh), func(s *script) { s.retract(); s.finds().Point.Versions-- }},
	{"misses a revocation in flight", nil, func(s *script) {
		s.permit(revoke()).End += history.Time(time.Second)
		s.finds().Point.Permissions--
	}},
	{"older than its token", breaks(Tokens), func(s *script) { s.finds().Presented = []history.Point{{Versions: 9}} }},
	{"revoke, then new version", breaks(Agree), func(s *script) {
		start := s.now
		s.permit(revoke())
		s.put(2)
		e := s.search(2, []uint32{0, 1})
		e.Start, e.Point.Permissions = start, 1
	}},
	{"retract, then grant", breaks(Agree), func(s *script) {
		s.permit(revoke())
		start := s.now
		s.retract()
		s.permit(add("doc:memo", "viewer", "user:ana"))
		e := s.finds()
		e.Start, e.Point.Versions = start, 1
	}},
	{"writes that overlap have no order", nil, func(s *script) {
		start := s.now
		s.permit(revoke())
		s.put(2).Start = start
		e := s.search(2, []uint32{0, 1})
		e.Start, e.Point.Permissions = start, 1
	}},
	{"time before the start", breaks(SnapshotTime), func(s *script) { s.finds().Point.Time -= 2000 }},
	{"time far ahead", breaks(SnapshotTime), func(s *script) { s.finds().Point.Time += history.Time(time.Second) }},
	{"time before a token's", breaks(SnapshotTime), func(s *script) { s.finds().Presented = []history.Point{{Time: s.now.Add(time.Second)}} }},
	{"answered under skew", breaks(RefusesSkew), func(s *script) { s.window(history.Skewed); s.finds() }},
	{"answered without a majority", breaks(RefusesMinority), func(s *script) { s.window(history.NoMajority); s.finds() }},
	{"refused without a majority", nil, func(s *script) { s.window(history.NoMajority); refuse(s.finds(), connect.CodeUnavailable) }},
	{"a revision that is given out later", breaks(Rising), func(s *script) { s.finds().Point.Permissions++; s.permit(level("user:bo", 1)) }},
}

var answers = []story{
	{"a new document is late", nil, func(s *script) { s.search(1, nil) }},
	{"short after 30 s", breaks(FullInTime), func(s *script) { s.wait(31 * time.Second); s.search(1, []uint32{0}) }},
	{"short after minutes", breaks(FullInTime, Full), func(s *script) { s.wait(3 * time.Minute); s.search(1, []uint32{0}) }},
	{"short and partial", nil, func(s *script) { s.wait(3 * time.Minute); s.search(1, nil, partial) }},
	{"short after waiting for the index", breaks(FullInTime, Full), func(s *script) {
		s.search(1, nil, waits).Presented = []history.Point{{Permissions: 1}, {Versions: 1}}
	}},
	{"short of a grant newer than the one waited for", nil, func(s *script) {
		s.permit(revoke(), add("doc:memo", "viewer", "user:ana"))
		s.search(1, nil, waits).Presented = []history.Point{{Permissions: 1}, {Versions: 1}}
	}},
	{"a probe is late", breaks(InTime, FullInTime), func(s *script) {
		probe := &history.Probe{Document: "memo", Version: 1, Acked: s.now}
		s.wait(31 * time.Second)
		s.search(1, nil).Probe = probe
	}},
	{"GetDocument is late", breaks(NeverLate), func(s *script) { s.get(nil) }},
	{"not_found during a revocation", nil, func(s *script) { e := s.get(nil); s.permit(revoke()).Start = e.Start }},
	{"not_found before a revocation", breaks(NeverLate), func(s *script) { s.get(nil); s.permit(revoke()) }},
	{"a full answer without the nearest chunk", breaks(Full), func(s *script) { s.wait(3 * time.Minute); s.search(1, []uint32{5, 6}) }},
	{"short of the first load", breaks(FullInTime, Full), func(s *script) { s.event(history.Recovery); s.search(1, nil) }},
	{"a chunk twice", breaks(WellFormed), func(s *script) { s.search(1, []uint32{0, 0}) }},
	{"worst first", breaks(WellFormed), func(s *script) { s.search(1, []uint32{1, 0}) }},
	{"over the limit", breaks(WellFormed), func(s *script) { s.search(1, []uint32{0, 1, 2}) }},
	{"against the filter", breaks(WellFormed), func(s *script) {
		s.finds(func(r *request, _ *response) { r.Filter = map[string]string{"line": "claims"} })
	}},
	{"partial despite require_complete", breaks(WellFormed), func(s *script) { s.finds(partial, func(r *request, _ *response) { r.RequireComplete = true }) }},
	{"a wrong score", breaks(Scores), func(s *script) { s.finds(func(_ *request, r *response) { r.Results[1].Score -= 0.03 }) }},
	{"an internal error", breaks(Errors), func(s *script) { refuse(s.finds(), connect.CodeInternal) }},
}

var writes = []story{
	{"a revision used twice", breaks(Rising), func(s *script) { s.p--; s.permit(revoke()) }},
	{"a revision that falls", breaks(Rising), func(s *script) { s.permit(revoke()).Point.Permissions = 9; s.permit(level("user:bo", 1)) }},
	{"changed without a change", breaks(Changed), func(s *script) { s.permit(revoke()); s.permit(revoke()) }},
	{"a skipped version number", breaks(Numbers), func(s *script) { s.put(3) }},
	{"a folder inside itself", breaks(Preconditions), func(s *script) { s.permit(add("folder:top", "parent", "folder:sub")); s.get(nil) }},
	{"a put without reinstate", breaks(Preconditions), func(s *script) { s.retract(0); s.put(2) }},
	{"a reinstatement with only a version", breaks(Preconditions), func(s *script) { s.retract(); s.reinstate(nil) }},
	{"a reinstatement based on too little", breaks(Preconditions), func(s *script) { s.retract(); s.reinstate(&history.Point{Versions: 1}) }},
	{"a reinstatement based on the retraction", nil, func(s *script) { s.retract(); s.reinstate(&history.Point{Versions: 2}) }},
	{"a refusal with a cause", nil, func(s *script) { s.retract(0); refuse(s.put(2), connect.CodeFailedPrecondition) }},
	{"a refusal without one", breaks(Preconditions), func(s *script) { refuse(s.put(2), connect.CodeFailedPrecondition) }},
	{"a faithful replay", nil, func(s *script) { s.replay(s.put(2)) }},
	{"a replay that is applied again", breaks(Replays), func(s *script) {
		s.replay(s.put(2)).Response = marshal(&picketv1.PutDocumentsResponse{Versions: []uint64{3}})
	}},
	{"a lost revocation", breaks(PermissionsKept), func(s *script) { s.permit(revoke()); s.permit(revoke()).ReadBack = true }},
	{"a lost document", breaks(DocumentsKept), func(s *script) { s.get(nil).ReadBack = true }},
	{"a document lost to search", breaks(FullInTime, SearchableAgain), func(s *script) { s.wait(time.Hour); s.search(1, nil).ReadBack = true }},
	{"no recovery", breaks(Recovers), func(s *script) {
		s.events = append(s.events, &history.Event{Kind: history.Recovery, Outcome: history.Outcome{Message: "stuck"}})
	}},
	{"a crash", breaks(StaysUp), func(s *script) { s.events = append(s.events, &history.Event{Kind: history.Crash}) }},
}

func TestEachViolationIsCaughtAndNothingElse(t *testing.T) {
	caught := map[Rule]bool{}
	for _, stories := range [][]story{
		leaks, snapshots, citations, answers, keywords, searchBox, options, writes, reopenings, credentials, audits, restores,
		trials, tools, holds,
	} {
		for _, story := range stories {
			t.Run(story.name, func(t *testing.T) {
				s := newScript()
				story.tell(s)
				report := s.check(t, history.Terms{})
				require.ElementsMatch(t, story.breaks, broken(report))
				for _, rule := range story.breaks {
					require.ErrorContains(t, report.Err(), "break \""+rule.String())
					caught[rule] = true
				}
			})
		}
	}
	require.Len(t, caught, int(ruleCount), "every rule needs a story that breaks it")
}

func TestRecall(t *testing.T) {
	for want, chunks := range map[float64][]uint32{1: {0, 1, 2, 3, 4, 5, 6, 7, 8, 9}, 0.8: {2, 3, 4, 5, 6, 7, 8, 9, 10, 11}} {
		s := newScript()
		s.wait(time.Minute)
		for i := range 10 * recallSample {
			s.search(1, chunks, func(r *request, _ *response) { r.Limit, r.Vector = 10, []float32{float32(i + 1), 0} })
		}
		report := s.check(t, history.Terms{})
		require.InDelta(t, want, 1-report.recalls["ana"].failedShare(), 1e-9)
		if want < minRecall {
			require.ErrorContains(t, report.Err(), "recall@10 is 0.800")
		}
	}
}

func TestAnIdleOrUnfinishedRunFails(t *testing.T) {
	s := newScript()
	s.finds()
	s.finds(partial)
	refuse(s.finds(), connect.CodeUnavailable)
	err := s.check(t, history.Terms{MinSearches: 2, MinWrites: 3}).Err()
	require.ErrorContains(t, err, "only 1 searches")
	require.ErrorContains(t, err, "only 2 writes")
	require.ErrorContains(t, err, "nothing tested")
	require.ErrorContains(t, New(io.Discard).Report().Err(), "stops before the end")
}

// Judging as the record arrives must find what judging it whole would, in memory that doesn't grow.
func TestALongRecordIsJudgedAsItArrives(t *testing.T) {
	const rounds = 2000
	s, c := newScript(), New(io.Discard)
	for version := uint64(2); version < rounds; version++ {
		s.permit(revoke())
		if version == rounds/2 {
			s.search(version-1, []uint32{0, 1})
		}
		s.put(version)
		s.permit(add("group:team", "member", "user:ana"))
		s.search(version, []uint32{0, 1})
		for i := range s.events { // in any order between two marks
			c.Add(s.events[len(s.events)-1-i])
		}
		s.events = nil
		c.Add(&history.Event{Kind: history.Mark, Start: s.now})
		s.wait(time.Second)
	}
	require.Equal(t, breaks(Allowed), broken(c.Report()))
	tested, _ := c.Report().Count(Fresh)
	require.EqualValues(t, rounds-2, tested)
	require.Less(t, len(c.versionLog.entries), 200)
	require.Less(t, len(c.versions.byID["memo"].states), 200)
	require.Less(t, len(c.calls), 2)
}
