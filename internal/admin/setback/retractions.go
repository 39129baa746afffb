package setback

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"larkmoor.example/picket/internal/admin/operator"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/keys"
	"larkmoor.example/picket/internal/store/permissions"
	"larkmoor.example/picket/internal/wire"
)

// traces is what the permission store's history tells of the writes that the version store has lost.
type traces struct {
	retractions []*wire.RetractionTrace
	// movedTo and movedFrom have the permission store's links. renamed has the documents that have certainly moved.
	movedTo, movedFrom map[string][]string
	renamed            map[string]bool
}

// readTraces must come after readHistory has passed the loss.
func (c *check) readTraces(ctx context.Context, l loss) error {
	c.traces = traces{movedTo: map[string][]string{}, movedFrom: map[string][]string{}, renamed: map[string]bool{}}
	h, err := openHistory(ctx, c.Session, token.Permissions)
	if err != nil {
		return err
	}
	after, err := h.shortlyBefore(ctx, l.From)
	if err != nil {
		return err
	}
	isEarlier := func(p *wire.Point) bool {
		return p.GetHistory() != c.history.History && token.SameOrigin(p.GetHistory(), c.history.History)
	}
	seen := map[token.Point]bool{} // the repeat of a request is traced too, and may have read a later version
	// What a surviving write's stamp covers came before the loss, though it may tell of an earlier one.
	err = h.each(ctx, max(after, c.stamped[h.History]), h.at.Point.Revision, keys.NewSet(keys.Derived), func(change *wire.Change) error {
		for _, op := range change.Ops {
			link, isLink := permissions.ParseForward(op.Key)
			switch {
			case op.Deleted:
			case isLink && isEarlier(change.Stamp):
				c.noteMove(link, len(op.Value) > 0)
			case bytes.Equal(op.Key, keys.RetractionTraceKey):
				trace := &wire.RetractionTrace{}
				if err := trace.UnmarshalVT(op.Value); err != nil {
					return err
				}
				if at := token.PointOf(trace.At); isEarlier(trace.At) && at.Revision > l.survived && !seen[at] {
					c.retractions, seen[at] = append(c.retractions, trace), true
				}
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	gaps, err := c.Read(ctx, token.Permissions, &wire.GetRequest{Prefixes: [][]byte{keys.GapsPrefix}})
	if err != nil {
		return err
	}
	for key := range gaps.Values {
		if keys.ParseGap([]byte(key)).To > l.From-clockMargin {
			clear(c.renamed) // the trace of a purge may be lost too
		}
	}
	if h.beginsAfter(l.From) {
		clear(c.renamed)
		c.Say("The permission store no longer keeps its history %s, so it can't name the retractions and purges of that time.",
			keys.Gap{From: l.From, To: h.at.KeptSince})
	}
	return nil
}

// noteMove takes a link of the permission store. A guessed one has no kind, and nor has one of a release that left no traces.
func (t *traces) noteMove(link permissions.Forward, hasKind bool) {
	t.movedTo[link.From], t.movedFrom[link.To] = append(t.movedTo[link.From], link.To), append(t.movedFrom[link.To], link.From)
	if id, ok := strings.CutPrefix(link.From, "doc:"); ok && hasKind {
		t.renamed[id] = true
	}
}

// reach returns the other documents that some moves lead to from one.
func reach(moves map[string][]string, id string) (ids []string) {
	seen := map[string]bool{"doc:" + id: true}
	for names := []string{"doc:" + id}; len(names) > 0; names = names[1:] {
		for _, next := range moves[names[0]] {
			if seen[next] {
				continue
			}
			names, seen[next] = append(names, next), true
			if other, ok := strings.CutPrefix(next, "doc:"); ok {
				ids = append(ids, other)
			}
		}
	}
	return ids
}

// repeatRetractions makes each traced retraction again, unless the operator has. If its version is lost or replaced,
// so are its positions and its text: the whole document is retracted, and any new text in it is suspect.
func (c *check) repeatRetractions(ctx context.Context) error {
	whole, struck := map[string][]string{}, []string(nil) // whole has what each retraction spares
	for _, trace := range c.retractions {
		for _, r := range trace.Retracts {
			v, _, err := c.record(ctx, r.Id)
			if err != nil {
				return err
			}
			survivor := cmp.Or(c.before[r.Id], v).Number
			isKnown := survivor > 0 && r.GetExpectedVersion() == survivor
			isRepeated := slices.ContainsFunc(append(c.since[r.Id], v), func(w *wire.Version) bool {
				return (isKnown || w.Number > survivor) && (keys.WhollyRetracted(w) || len(r.Chunks) > 0 && keys.RetractsAll(w, r.Chunks))
			})
			if !isKnown {
				old, err := c.oldPlaces(ctx, r.Id, isRepeated)
				if err != nil {
					return err
				}
				for _, id := range old {
					whole[id] = trace.Spare
				}
			}
			if isRepeated {
				continue
			}
			if isKnown && len(r.Chunks) > 0 {
				_, err := c.Send(ctx, token.Versions, operator.Write{}, &wire.VersionCommand{Retracts: []*wire.VersionCommand_Retract{r}})
				if err == nil {
					struck = append(struck, r.Id)
					continue
				} else if !operator.Changed(err) { // or else it has been put or moved during the hold
					return err
				}
			}
			if !isKnown || v.Number != survivor {
				if err := c.forget(ctx, r.Id); err != nil {
					return err
				}
			}
			if !c.retracted[r.Id] {
				whole[r.Id] = trace.Spare
			}
		}
	}
	sayAll(c.Session, "The lost writes had retracted chunks of these documents. They are retracted again", quoted(struck))
	const why = "The lost writes had purged these documents, or retracted text from them"
	var plain []string
	for _, id := range slices.Sorted(maps.Keys(whole)) {
		if len(whole[id]) == 0 {
			plain = append(plain, id)
		} else if err := c.retract(ctx, why, []string{id}, whole[id]); err != nil {
			return err
		}
	}
	return c.retract(ctx, why, plain, nil)
}

// oldPlaces returns the ids under which the loss left a file that had moved before it was retracted. If the operator
// has repeated both the move and the retraction, those need nothing more.
func (c *check) oldPlaces(ctx context.Context, id string, isRepeated bool) (ids []string, _ error) {
	for _, old := range reach(c.movedFrom, id) {
		v, _, err := c.record(ctx, old)
		if err != nil {
			return nil, err
		}
		was := cmp.Or(c.before[old], v)
		hasStayed := v.Number == was.Number && !v.Retracted
		if v.Origin == wire.Version_ORIGIN_FILE && was.Number > 0 && !was.Retracted && !c.retracted[old] && (hasStayed || !isRepeated) {
			ids = append(ids, old)
		}
	}
	return ids, nil
}

// forget records that text was retracted from a document, and that nobody knows which. One that the store has never
// heard of gets a retracted version without content.
func (c *check) forget(ctx context.Context, id string) error {
	for {
		_, stored, err := c.record(ctx, id)
		if err != nil {
			return err
		}
		entries, err := edit(id, stored, func(v *wire.Version) {
			if v.Forgotten = true; v.Number == 0 {
				v.Number, v.Retracted, v.RetractedAt = 1, true, c.found
				v.Marked = keys.RetractedExtent(v)
			}
		})
		if err == nil {
			_, err = c.Write(ctx, token.Versions, operator.Write{Entries: entries})
		}
		if !operator.Changed(err) {
			return err
		}
	}
}

// withdrawRenamed leaves each renamed file as an import does that is interrupted before it puts the new id.
func (c *check) withdrawRenamed(ctx context.Context) error {
	for files := range slices.Chunk(c.left, retractionsAWrite) {
		var ids []string
		for _, file := range files {
			var places []string
			for _, id := range reach(c.movedTo, file.Id) {
				if v, _, err := c.record(ctx, id); err != nil {
					return err
				} else if v.Number == 0 && len(c.movedTo["doc:"+id]) == 0 { // the next import finds any other by its text
					places = append(places, id)
				}
			}
			if ids = append(ids, file.Id); len(places) > 0 {
				file.MovedTo, file.AlsoMovedTo, file.Guessed = places[0], places[1:], true
			}
		}
		if _, err := c.Send(ctx, token.Versions, operator.Write{}, &wire.VersionCommand{Withdrawals: files}); err != nil {
			return err
		}
		sayAll(c.Session, "The lost writes had moved these files, so their content is gone. Import their folders again", quoted(ids))
	}
	return nil
}
