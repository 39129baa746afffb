package check

import (
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/chaos/history"
)

// event adds one that is not a call of the API.
func (s *script) event(kind history.Kind) *history.Event {
	return s.call(kind, nil, nil, history.Point{})
}

func (s *script) reinstate(basedOn *history.Point) {
	d, e := memo(2), s.put(2)
	d.Reinstate, d.ExpectedVersion = true, new(uint64(1))
	if basedOn != nil {
		d.BasedOn, e.Presented = "token", []history.Point{*basedOn}
	}
	e.Request = marshal(&picketv1.PutDocumentsRequest{Documents: []*picketv1.Document{d}})
}

func (s *script) step(kind history.Kind, c history.Case) *history.Event {
	e := s.event(kind)
	e.Cases = []history.Case{c}
	return e
}

func (s *script) restrict(lasting bool) { s.step(history.Restricted, history.Case{Lasting: lasting}) }
func (s *script) look(shown bool)       { s.step(history.Look, history.Case{Shown: shown}) }

// load runs a load for each row, and returns the end of the last.
func (s *script) load(rows ...history.Row) (ended *history.Event) {
	for _, row := range rows {
		s.step(history.LoadBegan, history.Case{Row: row})
		ended = s.step(history.LoadEnded, history.Case{Row: row})
	}
	return ended
}

const grants, drops, restricts, silent = history.Grants, history.Drops, history.Restricts, history.Silent

var reopenings = []story{
	{
		"a late grant",
		breaks(NoLateWrite),
		func(s *script) { s.step(history.Abandoned, history.Case{}); s.restrict(true); s.look(true) },
	},
	{
		"a late grant that is refused",
		nil,
		func(s *script) { s.step(history.Abandoned, history.Case{}); s.restrict(true); s.look(false) },
	},
	{"a look that overlaps the restriction", nil, func(s *script) {
		start := s.now
		s.restrict(true)
		s.step(history.Look, history.Case{Shown: true}).Start = start
	}},
	{
		"a load undoes a revocation",
		breaks(Sticks),
		func(s *script) { s.load(grants); s.restrict(false); s.load(grants); s.look(true) },
	},
	{"a load undoes one made while it runs", breaks(Sticks), func(s *script) {
		s.step(history.LoadBegan, history.Case{Row: grants})
		s.restrict(false)
		s.step(history.LoadEnded, history.Case{Row: grants})
		s.look(true)
	}},
	{"a row that left and returned", nil, func(s *script) { s.restrict(false); s.load(drops, grants); s.look(true) }},
	{
		"a row that a cut file lacked",
		breaks(Sticks),
		func(s *script) { s.restrict(false); s.load(silent, grants); s.look(true) },
	},
	{
		"a retracted file that left and returned",
		breaks(Sticks),
		func(s *script) { s.restrict(true); s.load(drops, grants); s.look(true) },
	},
	{"a missing row lifts a wall", breaks(Sticks), func(s *script) { s.load(restricts, silent); s.look(true) }},
	{"a leaver stays", breaks(LoadsApply), func(s *script) { s.load(grants, drops); s.look(true) }},
	{
		"a leaver stays after a failed load",
		nil,
		func(s *script) { s.load(grants, drops).Code = connect.CodeUnknown; s.look(true) },
	},
	{"a joiner is left out", breaks(LoadsApply), func(s *script) { s.load(grants); s.look(false) }},
	{"a store that went back answers", breaks(RefusesLoss), func(s *script) { s.window(history.WentBack); s.finds() }},
	{"a write after the release is ignored", breaks(Allowed), func(s *script) {
		s.event(history.Restart)
		s.p, s.v = 0, 0
		s.put(1)
		s.finds()
	}},
	{"a store that went back gives out text", breaks(RefusesLoss), func(s *script) {
		s.window(history.WentBack)
		s.fetch(memo(1))
	}},
	{"a move is lost", breaks(CommandsHold), func(s *script) { s.event(history.Undone) }},
	{"a refusal out of nowhere", breaks(Errors), func(s *script) { s.event(history.Surprise) }},
}

func (s *script) use(call string, code connect.Code) *history.Event {
	e := s.event(history.KeyUsed)
	e.Key, e.Code = &history.Key{Name: "hr", Scope: "permissions", Call: call}, code
	return e
}

func (s *script) revokeKey() { s.event(history.KeyRevoked).Key = &history.Key{Name: "hr"} }

// list lists the first permissions, and some more.
func (s *script) list(more ...*picketv1.PermissionChange) *history.Event {
	listing := &picketv1.ListPermissionsResponse{Permissions: append(firstPermissions(), more...)}
	return s.call(history.List, nil, listing, history.Point{Permissions: s.p})
}

func (s *script) replayWithAnotherToken() (first *history.Event) {
	first = s.put(2)
	s.replay(first).Response = marshal(&picketv1.PutDocumentsResponse{Token: "another", Versions: []uint64{2}})
	return first
}

var credentials = []story{
	{
		"a live key works",
		nil,
		func(s *script) { s.use("ListPermissions", 0); s.use("Search", connect.CodePermissionDenied) },
	},
	{
		"a live key is refused",
		breaks(KeyEnds),
		func(s *script) { s.use("ListPermissions", connect.CodeUnauthenticated) },
	},
	{"a revoked key works", breaks(KeyEnds), func(s *script) { s.revokeKey(); s.use("ListPermissions", 0) }},
	{
		"a revoked key is refused",
		nil,
		func(s *script) { s.revokeKey(); s.use("ListPermissions", connect.CodeUnauthenticated) },
	},
	{"a repeat with another token", breaks(Replays), func(s *script) { s.replayWithAnotherToken() }},
	{"a twin's token from before a new secret", breaks(Replays), func(s *script) {
		first := s.replayWithAnotherToken()
		s.event(history.NewSecret)
		first.End = s.now
	}},
	{"a key beyond its scope", breaks(KeyScope), func(s *script) { s.use("ListKeys", 0) }},
	{
		"a key short of its scope",
		breaks(KeyScope),
		func(s *script) { s.use("ListPermissions", connect.CodePermissionDenied) },
	},
	{"a refused write is stored", breaks(KeyWrites), func(s *script) {
		s.revokeKey()
		s.use("WritePermissions", connect.CodeUnauthenticated).Key.Mark = "user:mark"
		s.list(add("group:run"+history.MarksSuffix, "member", "user:mark"))
	}},
	{
		"a served write is not stored",
		breaks(KeyWrites),
		func(s *script) { s.use("WritePermissions", 0).Key.Mark = "user:mark"; s.list() },
	},
	{"a listing with a revoked row", breaks(Lists), func(s *script) { s.permit(revoke()); s.list() }},
	{"a stale listing", breaks(Lists), func(s *script) { s.permit(revoke()); s.list().Point.Permissions-- }},
	{"a wall is lost at the end", breaks(PermissionsKept), func(s *script) {
		s.permit(add("doc:memo", "blocked", "user:bo"))
		s.list().ReadBack = true
	}},
}

// shown makes a search well inside any audit's range, and returns its entry.
func (s *script) shown() *picketv1.Showing {
	s.wait(3 * time.Second)
	defer s.wait(10 * time.Second)
	return &picketv1.Showing{
		ResponseId: s.finds().ResponseID,
		Gateway:    "gateway-0",
		Caller:     "admin",
		User:       "ana",
		Snapshot:   "token",
		Version:    1,
		Chunks:     []uint32{0, 1},
	}
}

func (s *script) whoSaw(complete bool, showings ...*picketv1.Showing) *history.Event {
	resp := &picketv1.WhoSawResponse{Showings: showings}
	if !complete {
		resp.Problems = []*picketv1.TrailProblem{{Gateway: "gateway-0"}}
	}
	return s.call(
		history.WhoSaw,
		&picketv1.WhoSawRequest{DocumentId: "memo", From: timestamppb.New(s.events[0].Start.Std())},
		resp,
		history.Point{},
	)
}

func (s *script) verify(responses int64, findings ...string) *history.Event {
	e := s.event(history.Verify)
	e.Verification = &history.Verification{
		From:      s.events[0].Start,
		To:        e.Start,
		Passed:    len(findings) == 0,
		Responses: responses,
	}
	for _, kind := range findings {
		e.Verification.Findings = append(e.Verification.Findings, history.Finding{Kind: kind})
	}
	return e
}

// explain gives the right answer for the script's first state, unless it is spoilt.
func (s *script) explain(spoil func(*picketv1.ExplainResponse)) *history.Event {
	chain := []string{"doc:memo", "folder:sub", "folder:top"}
	resp := &picketv1.ExplainResponse{
		Allowed: true, Version: 1, Chain: chain, Groups: []string{"group:team", "group:dept"},
		Grants: []*picketv1.AccessPath{{Principals: []string{"user:ana", "group:team", "group:dept"}, Objects: chain}},
	}
	spoil(resp)
	return s.call(history.Explain, &picketv1.ExplainRequest{User: "ana", DocumentId: "memo"}, resp, s.snapshot())
}

func unspoilt(*picketv1.ExplainResponse) {}

// explainGone is told that a snapshot's history is gone.
func (s *script) explainGone(at history.Point) *history.Event {
	e := s.explain(unspoilt)
	refuse(e, connect.CodeFailedPrecondition)
	e.Reason, e.Presented = "HISTORY_GONE", []history.Point{at}
	return e
}

// wakes returns the snapshot of a read whose gateway was paused after its fence, while something was written.
func (s *script) wakes(after time.Duration, write func()) history.Point {
	at := s.snapshot()
	write()
	s.wait(after)
	at.Time = s.now
	return at
}

var audits = []story{
	{"a whole trail", nil, func(s *script) { s.whoSaw(true, s.shown()); s.verify(1) }},
	{"who vouches for a lost trail", breaks(InTrail), func(s *script) { s.shown(); s.whoSaw(true) }},
	{"who owns up to a trail that it can't read", nil, func(s *script) { s.shown(); s.whoSaw(false) }},
	{"a trail has no second copy", breaks(TrailSurvives), func(s *script) {
		s.shown()
		s.event(history.TrailLost)
		s.whoSaw(false).ReadBack = true
	}},
	{"a trail's last moment is lost", breaks(TrailSurvives), func(s *script) {
		s.shown()
		s.event(history.TrailLost).Start = s.now.Add(-9 * time.Second)
		s.whoSaw(false).ReadBack = true
	}},
	{
		"another caller in the trail",
		breaks(TrailTrue),
		func(s *script) { e := s.shown(); e.Caller = "key:hr"; s.whoSaw(true, e) },
	},
	{"the trail invents a showing", breaks(TrailTrue), func(s *script) {
		s.whoSaw(true, &picketv1.Showing{ResponseId: s.search(1, nil).ResponseID})
	}},
	{
		"two responses share an id",
		breaks(TrailTrue),
		func(s *script) { id := s.finds().ResponseID; s.finds().ResponseID = id },
	},
	{"verify passes on too little", breaks(VerifySees), func(s *script) { s.shown(); s.verify(0) }},
	{"verify finds a leak that was none", breaks(VerifyQuiet), func(s *script) { s.verify(0, "leak") }},
	{"verify finds a gap without a loss", breaks(VerifyQuiet), func(s *script) { s.verify(0, "gap") }},
	{"verify finds a lost trail's gap", nil, func(s *script) { s.event(history.TrailLost); s.verify(0, "gap") }},
	{"verify finds a gap after a restart by hand", nil, func(s *script) {
		s.finds().ResponseID = "gateway-0/a/1"
		s.finds().ResponseID = "gateway-0/b/1"
		s.verify(2, "gap")
	}},
	{"verify finds a gap though no gateway restarted", breaks(VerifyQuiet), func(s *script) {
		s.finds().ResponseID = "gateway-0/a/1"
		s.finds().ResponseID = "gateway-0/a/2"
		s.verify(2, "gap")
	}},
	{
		"verify can't read a healed gateway",
		breaks(VerifyQuiet),
		func(s *script) { s.verify(0, "unread").ReadBack = true },
	},
	{"a right explanation", nil, func(s *script) { s.explain(unspoilt) }},
	{
		"an explanation misses a wall",
		breaks(Explains),
		func(s *script) { s.permit(add("doc:memo", "blocked", "user:ana")); s.explain(unspoilt) },
	},
	{"an explanation by a path that isn't there", breaks(Explains), func(s *script) {
		s.explain(func(r *picketv1.ExplainResponse) { r.Grants[0].Principals = []string{"user:ana", "group:dept"} })
	}},
	{
		"an explanation of another snapshot",
		breaks(Explains),
		func(s *script) { s.explain(unspoilt).Presented = []history.Point{{Versions: 9}} },
	},
	{"an old snapshot is gone", nil, func(s *script) { at := s.snapshot(); s.wait(historyKeep); s.explainGone(at) }},
	{"an old snapshot gets another error", breaks(Errors), func(s *script) {
		at := s.snapshot()
		s.wait(historyKeep)
		refuse(s.explainGone(at), connect.CodeInternal)
	}},
	{"the present is gone", breaks(Errors), func(s *script) { s.wait(historyKeep); s.explainGone(s.snapshot()) }},
	{"a woken gateway's old permissions are gone", nil, func(s *script) {
		s.explainGone(s.wakes(historyKeep, func() { s.permit(revoke()) }))
	}},
	{"a woken gateway's old versions are gone", nil, func(s *script) { s.explainGone(s.wakes(historyKeep, func() { s.put(2) })) }},
	{"a woken gateway's snapshot is gone too soon", breaks(Errors), func(s *script) {
		s.explainGone(s.wakes(historyKeep-time.Second, func() { s.permit(revoke()); s.put(2) }))
	}},
}

// backUp returns the stage at which a restore of the backup has been released.
func (s *script) backUp() *history.Restored {
	e := s.event(history.Backup)
	e.Point = s.snapshot()
	return &history.Restored{Backup: e.Point, Began: e.Start, Ended: e.End, Released: true}
}

func caughtUp(stage *history.Restored) *history.Restored {
	stage.CaughtUp = history.Stores{Permissions: true, Versions: true}
	return stage
}

func (s *script) fetch(d *picketv1.Document) *history.Event {
	stored := &picketv1.StoredDocument{Id: "memo", Version: 1, Content: d}
	return s.call(
		history.Fetch,
		nil,
		&picketv1.FetchDocumentsResponse{Documents: []*picketv1.StoredDocument{stored}},
		history.Point{},
	)
}

var restores = []story{
	{"a stale backup", breaks(BackupFresh), func(s *script) {
		s.retract()
		s.event(history.Backup).Point = history.Point{Permissions: 1, Versions: 1}
	}},
	{"a restore answers while held", breaks(RestoreHeld), func(s *script) { s.finds().Restored = &history.Restored{} }},
	{"a restore gives out text while held", breaks(RestoreHeld), func(s *script) {
		s.fetch(memo(1)).Restored = &history.Restored{}
	}},
	{"a restore equals its backup", nil, func(s *script) {
		stage := s.backUp()
		s.permit(revoke())
		s.retract(0)
		s.finds().Restored, s.list().Restored, s.fetch(memo(1)).Restored = stage, stage, stage
	}},
	{
		"a restore forgets a revocation",
		breaks(RestoreEqual),
		func(s *script) { s.permit(revoke()); stage := s.backUp(); s.list().Restored = stage },
	},
	{
		"a restore has retracted text",
		breaks(RestoreEqual),
		func(s *script) { s.retract(3); stage := s.backUp(); s.fetch(memo(1)).Restored = stage },
	},
	{
		"a restore lacks chunks",
		breaks(RestoreEqual),
		func(s *script) { stage := s.backUp(); s.search(1, nil).Restored = stage },
	},
	{
		"a restore revives a key",
		breaks(KeyEnds),
		func(s *script) { s.revokeKey(); stage := s.backUp(); s.use("ListPermissions", 0).Restored = stage },
	},
	{"a restore has a key that was revoked later", nil, func(s *script) {
		stage := s.backUp()
		s.revokeKey()
		s.use("ListPermissions", 0).Restored = stage
	}},
	{"a catch-up misses a revoked key", breaks(KeyEnds), func(s *script) {
		stage := caughtUp(s.backUp())
		s.revokeKey()
		s.use("ListPermissions", 0).Restored = stage
	}},
	{
		"a catch-up misses a revocation",
		breaks(CatchesUp),
		func(s *script) { stage := caughtUp(s.backUp()); s.permit(revoke()); s.finds().Restored = stage },
	},
	{
		"a catch-up misses a retraction",
		breaks(CatchesUp),
		func(s *script) { stage := caughtUp(s.backUp()); s.retract(1); s.finds().Restored = stage },
	},
	{"a catch-up can't know of a retraction whose store is gone", nil, func(s *script) {
		stage := s.backUp()
		stage.CaughtUp.Permissions = true
		s.retract()
		s.finds().Restored = stage
	}},
	{
		"a catch-up closes too much",
		breaks(CatchesUp),
		func(s *script) { stage := caughtUp(s.backUp()); s.search(1, nil).Restored = stage },
	},
	{"a restore takes an old token", breaks(RestoreTokens), func(s *script) {
		stage, e := s.backUp(), s.finds()
		e.Restored, e.Presented = stage, []history.Point{{Versions: 1}}
	}},
	{"a restore reuses a version number", breaks(RestoreNumbers), func(s *script) {
		stage := s.backUp()
		s.put(2)
		s.put(2).Restored = stage
	}},
}
