package setback

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/write/loading"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/versions"
)

// A file that was renamed and then retracted is retracted where the lost writes left it, so that its old id is free for
// another. That needs proof that the survivor has the very text, and went to one place. Otherwise the old id is retracted.

// planRelocation reports whether it has taken care of a served survivor.
func (m *remedy) planRelocation(r retraction, id string) bool {
	v := m.load(id)
	file := version{id, v.Number}
	places := m.lastPlaces(file)
	isSameFile := r.Digest != 0 && r.Digest == versions.RetractionOf(id, v, nil).Digest && slices.Contains(m.earlier(r.version()), file)
	if !isSameFile || len(places) != 1 || !m.areComplete || len(m.silent) > 0 || v.Origin != wire.Version_ORIGIN_FILE || v.Held {
		return false
	}
	place := places[0]
	if m.load(place).Number > 0 || len(r.spare) > 0 || cmp.Or(m.arrivals[place], id) != id {
		return false
	}
	m.arrivals[place] = id
	return true
}

// dropContested retracts the old id after all, if other retracted text has been there.
func (m *remedy) dropContested() {
	for place, id := range m.arrivals {
		if spare, isRetracted := m.whole[id]; isRetracted || m.displaced[id] || m.forgotten[id] || len(m.inherits[id]) > 0 {
			m.whole[id] = spare
			delete(m.arrivals, place)
		}
	}
}

// relocate gives each such place a retracted record that knows the survivor's text, and then moves the survivor there.
func (m *remedy) relocate(ctx context.Context) error {
	places := slices.Sorted(maps.Keys(m.arrivals))
	for _, place := range places {
		id := m.arrivals[place]
		file := m.load(id)
		learned, err := m.learn(ctx, id, file)
		if err != nil {
			return err
		}
		err = m.editAll(ctx, []string{place}, func(v *wire.Version) {
			if v.Number == 0 {
				v.Number, v.Retracted, v.RetractedAt = 1, true, m.found
				v.Origin, v.FirstId, v.Sketch = file.Origin, cmp.Or(file.FirstId, id), learned.Sketch
				v.Marked, v.RetractedSketch, v.RetractedTitles = keys.RetractedExtent(v), learned.Sketch, learned.RetractedTitles
			}
			v.Forgotten = v.Forgotten || learned.Forgotten
		})
		if err != nil {
			return err
		}
		note := &wire.VersionCommand_Note{Id: place, Number: 1, Learned: &wire.Version{Marks: learned.Marks}}
		move := &wire.VersionCommand_Withdraw{Id: id, Number: file.Number, MovedTo: place}
		command := &wire.VersionCommand{Notes: []*wire.VersionCommand_Note{note}, Withdrawals: []*wire.VersionCommand_Withdraw{move}}
		if _, err := m.Send(ctx, token.Versions, operator.Write{}, command); err != nil {
			return err
		}
		m.closed = append(m.closed, version{id, file.Number})
	}
	sayAll(m.Session, "The lost writes had renamed files to these, and purged them or retracted text from them. They are retracted. "+
		"Repeat any purge. Check each of the others, and import it alone with --reinstate-unknown", quoted(places))
	return nil
}

// learn returns what is known of a survivor's text: only its sketch, if the content is gone.
func (m *remedy) learn(ctx context.Context, id string, v *wire.Version) (*wire.Version, error) {
	for _, node := range m.answering {
		blob, err := m.read(ctx, slotOf(id, v), holder{Node: node})
		if err != nil {
			return nil, err
		}
		if blob != nil {
			return loading.Service{Space: m.Cluster.Config().Settings.Embedding.String()}.LearnAsRetracted(v, blob.Document()), nil
		}
	}
	return &wire.Version{Sketch: v.Sketch, Forgotten: true}, nil
}
