package check

import (
	"time"

	"connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/chaos/history"
)

// trial closes an open case, and then has it shown or not.
func trial(trial history.Trial, shown bool) func(*script) {
	return func(s *script) {
		s.step(history.Planned, history.Case{Trial: trial})
		s.step(history.Opened, history.Case{})
		s.look(true)
		s.restrict(true)
		s.look(shown)
	}
}

func (s *script) loadStale() {
	s.step(history.LoadBegan, history.Case{Trial: history.StaleFile})
	s.step(history.LoadEnded, history.Case{Trial: history.StaleFile})
}

// untitledCorrection has ana get a second version without its title.
func (s *script) untitledCorrection() *history.Event {
	d, e := memo(2), s.get(memo(2))
	d.Title = ""
	e.Response = marshal(&picketv1.GetDocumentResponse{Document: d, Version: 2})
	return e
}

// bareAfterCorrection has ana get a document without its metadata, some time after its correction and any faults.
func bareAfterCorrection(after, takes time.Duration, faults ...history.Kind) func(*script) {
	return func(s *script) {
		s.retract()
		s.reinstate(&history.Point{Versions: s.v})
		for _, kind := range faults {
			s.window(kind)
		}
		s.wait(after)
		d, e := memo(2), s.get(memo(2))
		d.Metadata, e.End = nil, e.End.Add(takes)
		e.Response = marshal(&picketv1.GetDocumentResponse{Document: d, Version: 2})
	}
}

func refusedAfterCorrection(after time.Duration) func(*script) {
	return func(s *script) {
		s.retract()
		s.reinstate(&history.Point{Versions: s.v})
		s.wait(after)
		refuse(s.put(3), connect.CodeFailedPrecondition)
	}
}

var trials = []story{
	{"a restriction that holds", nil, trial(history.Title, false)},
	{"a stale folder lifts a restriction", breaks(StaleFolders), trial(history.StaleFolder, true)},
	{"a corrected clause returns", breaks(Corrections), trial(history.Correction, true)},
	{"a retracted clause is the title", breaks(Titles), trial(history.Title, true)},
	{"the directory lifts a restriction", breaks(Directory), trial(history.Directory, true)},
	{"a trial's case was never open", breaks(LoadsApply), func(s *script) {
		s.step(history.Opened, history.Case{})
		s.look(false)
	}},
	{"a stale file lets a leaver in", breaks(StaleFiles), func(s *script) { s.load(grants, drops); s.loadStale(); s.look(true) }},
	{"a stale file shuts a joiner out", nil, func(s *script) { s.load(grants); s.loadStale(); s.look(false) }},
	{"a stale file ends a pin", breaks(Sticks), func(s *script) {
		s.restrict(false)
		s.loadStale()
		s.load(grants)
		s.look(true)
	}},
	{"a later night's joiner is left out", breaks(LoadsApply), func(s *script) { s.load(drops, grants); s.look(false) }},
	{"a title is withheld for no cause", breaks(Text), func(s *script) { s.put(2); s.untitledCorrection() }},
	{"a correction's title is withheld for a while", nil, func(s *script) {
		s.retract()
		s.reinstate(&history.Point{Versions: s.v})
		s.untitledCorrection()
	}},
	{"a correction's title is withheld for good", breaks(DocumentsKept), func(s *script) {
		s.retract()
		s.reinstate(&history.Point{Versions: s.v})
		s.untitledCorrection().ReadBack = true
	}},
	{"metadata is withheld after a wait", nil, bareAfterCorrection(time.Second, 2*time.Second)},
	{"metadata is withheld with no wait and no fault", breaks(Text), bareAfterCorrection(time.Second, time.Second)},
	{"a fault strikes as a retraction is marked", nil, bareAfterCorrection(time.Second, 0, history.Faulty)},
	{"metadata is withheld although the shard is up", breaks(Text), bareAfterCorrection(5*time.Second, 0, history.Faulty)},
	{"metadata is withheld while the shard is out", nil, bareAfterCorrection(5*time.Second, 0, history.ShardOut)},
	{"metadata is withheld once the shard is back", breaks(Text), bareAfterCorrection(2*aftermath, 0, history.ShardOut)},
	{"metadata is withheld long after a correction", breaks(Text), bareAfterCorrection(2*oldAge, 2*time.Second)},
	{"new text is refused just after a correction", nil, refusedAfterCorrection(time.Second)},
	{"new text is refused long after a correction", breaks(Preconditions), refusedAfterCorrection(2 * oldAge)},
}

func (s *script) tool(edits ...edit) *history.Event {
	e := s.finds(edits...)
	e.Kind, e.Message = history.Tool, "search"
	return e
}

var tools = []story{
	{"a tool's right answer", nil, func(s *script) { s.tool() }},
	{"a tool ignores a revocation", breaks(Allowed), func(s *script) { s.permit(revoke()); s.tool() }},
	{"a tool gives a retracted chunk", breaks(Allowed), func(s *script) { s.retract(1); s.tool() }},
	{"a tool has an old snapshot", breaks(Fresh), func(s *script) { s.permit(revoke()); s.tool().Point.Permissions-- }},
	{"a tool has no snapshot", breaks(Tools), func(s *script) { s.tool(func(_ *request, r *response) { r.Snapshot = "" }) }},
	{"a tool's result has no snapshot", breaks(Tools), func(s *script) {
		s.tool(func(_ *request, r *response) { r.Results[1].Snapshot = "" })
	}},
	{"a tool gives other text", breaks(Tools), func(s *script) {
		s.tool(func(_ *request, r *response) { r.Results[1].Text = "other" })
	}},
}

func (s *script) filing(kind history.Kind, f history.Filing) *history.Event {
	e := s.event(kind)
	e.Filing = &f
	return e
}

func (s *script) file(id string, version uint64, movedFrom string) {
	s.filing(history.Filed, history.Filing{Document: id, Version: version, Text: "saved", MovedFrom: movedFrom})
}

func (s *script) hold(id, reason string) {
	s.filing(history.Held, history.Filing{Document: id, Reason: reason})
}

func (s *script) release(id, reason string) {
	s.filing(history.Releasing, history.Filing{Document: id, Reason: reason})
}

func (s *script) readKept(id string, version uint64, text string) {
	s.filing(history.KeptRead, history.Filing{Document: id, Version: version, Text: text})
}

func (s *script) purge(id string) *history.Event {
	return s.filing(history.Purged, history.Filing{Document: id})
}

// heldClaim starts with a file that was held at its second version.
func heldClaim(then func(*script)) func(*script) {
	return func(s *script) {
		s.file("claim", 1, "")
		s.file("claim", 2, "")
		s.hold("claim", "suit")
		then(s)
	}
}

var holds = []story{
	{"a hold keeps the present version only", nil, heldClaim(func(s *script) {
		s.readKept("claim", 1, "")
		s.readKept("claim", 2, "saved")
	})},
	{"a held version is lost", breaks(HoldsHold), heldClaim(func(s *script) { s.readKept("claim", 2, "") })},
	{"a held version is changed", breaks(HoldsHold), heldClaim(func(s *script) { s.readKept("claim", 2, "other") })},
	{"a later version is lost", breaks(HoldsHold), heldClaim(func(s *script) { s.file("claim", 3, ""); s.readKept("claim", 3, "") })},
	{"a released version goes", nil, heldClaim(func(s *script) { s.release("claim", "suit"); s.readKept("claim", 2, "") })},
	{"one release ends two holds", breaks(HoldsHold), heldClaim(func(s *script) {
		s.hold("claim", "appeal")
		s.release("claim", "suit")
		s.readKept("claim", 2, "")
	})},
	{"a hold misses a move", breaks(HoldsHold), heldClaim(func(s *script) { s.file("new", 1, "claim"); s.readKept("new", 1, "") })},
	{"a hold on an old id keeps nothing", breaks(HoldsHold), func(s *script) {
		s.file("claim", 1, "")
		s.file("new", 1, "claim")
		s.hold("claim", "suit")
		s.readKept("new", 1, "")
	}},
	{"a held file's purge is refused", nil, heldClaim(func(s *script) {
		s.purge("claim").Code = connect.CodeFailedPrecondition
		s.readKept("claim", 2, "saved")
	})},
	{"a purge ignores the hold on an old id", breaks(HoldsHold), heldClaim(func(s *script) {
		s.file("new", 1, "claim")
		s.release("new", "suit")
		s.purge("new")
	})},
	{"a purge is refused for no cause", breaks(Receipts), func(s *script) { s.purge("claim").Code = connect.CodeFailedPrecondition }},
	{"a purge leaves an old id's copy", breaks(Receipts), heldClaim(func(s *script) {
		s.release("claim", "suit")
		s.file("new", 1, "claim")
		s.purge("new")
		s.readKept("claim", 2, "saved")
	})},
	{"a purge leaves text on a disk", breaks(Receipts), func(s *script) { s.filing(history.DiskRead, history.Filing{Text: "saved"}) }},
}
