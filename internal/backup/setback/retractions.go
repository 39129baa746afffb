package setback

import (
	"cmp"
	"context"
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/versions"
)

// Each lost retraction needs a record that keeps its text out: that of its own version if that survived, or else of a
// repeat with the same text, or else one that is told to hold back all new text. Every other id that the text may have
// gone to inherits from that record, and whatever may be serving the text now is retracted.

// A remedy is what must be written for that.
type remedy struct {
	*check
	// load returns a document's record from before any of it is written.
	load func(id string) *wire.Version

	strikes []*wire.VersionCommand_Retract
	// whole has the documents to retract, and what each retraction spares.
	whole     map[string][]string
	forgotten map[string]bool
	// inherits has, by id, the records whose retracted text it must keep out too.
	inherits map[string][]string
	// displaced has the surviving files that moved away before retracted text came to one of their ids.
	displaced map[string]bool
	// arrivals has, by its last place, each surviving file that is retracted there. See relocate.go.
	arrivals map[string]string
}

// repeatRetractions makes each traced retraction again, unless the operator has.
func (c *check) repeatRetractions(ctx context.Context) (err error) {
	if len(c.retractions) == 0 {
		return nil
	}
	records := map[string]*wire.Version{}
	m := c.planRemedy(func(id string) *wire.Version {
		if records[id] == nil && err == nil {
			records[id], _, err = c.record(ctx, id)
		}
		return cmp.Or(records[id], &wire.Version{})
	})
	if err != nil {
		return err
	}
	return m.apply(ctx)
}

func (c *check) planRemedy(load func(string) *wire.Version) *remedy {
	m := &remedy{
		check: c, load: load, whole: map[string][]string{}, forgotten: map[string]bool{},
		inherits: map[string][]string{}, displaced: map[string]bool{}, arrivals: map[string]string{},
	}
	names, proofs := make([][]string, len(c.retractions)), make([]*repeat, len(c.retractions))
	for i, r := range c.retractions {
		for _, v := range slices.Concat([]version{r.version()}, c.earlier(r.version()), c.heirs(r)) {
			names[i] = append(names[i], v.id)
		}
		names[i] = append(names[i], c.lastPlaces(r.version())...)
		for _, id := range names[i] {
			for _, again := range c.repeats[id] {
				if again.hasTextOf(r) {
					proofs[i], again.answers = cmp.Or(proofs[i], again), new(r.version())
				}
			}
		}
	}
	for i, r := range c.retractions {
		isAnswered := proofs[i] != nil || m.takeAnswer(r, names[i])
		if !r.isDone {
			m.plan(r, proofs[i], isAnswered)
		}
	}
	m.dropContested()
	for id := range m.displaced {
		if spare, isRetracted := m.whole[id]; isRetracted || !c.areComplete { // it may have been purged where it went
			m.whole[id] = spare
			delete(m.displaced, id)
		}
	}
	return m
}

// takeAnswer reports whether the operator has retracted all of some other version of the file, and for no other lost
// retraction. What was put after that, with reinstate, is then taken for the correction.
func (m *remedy) takeAnswer(r retraction, names []string) (found bool) {
	for _, id := range names { // one request may have reached several
		i := slices.IndexFunc(m.repeats[id], func(again *repeat) bool {
			return len(again.Chunks) == 0 && (again.answers == nil || *again.answers == r.version())
		})
		if i >= 0 {
			m.repeats[id][i].answers, found = new(r.version()), true
		}
	}
	return found
}

// survivor returns the number of a document's version that the loss left.
func (m *remedy) survivor(id string) uint64 { return cmp.Or(m.before[id], m.load(id)).Number }

func (m *remedy) isPutSince(id string) bool { return m.survivor(id) != m.load(id).Number }

func (m *remedy) servesSurvivor(id string) bool {
	return !m.isPutSince(id) && m.survivor(id) > 0 && !m.load(id).Retracted
}

// hasSurvived reports whether the loss left some version of the same file under the id.
func (m *remedy) hasSurvived(v version) bool {
	first, _ := m.stay(v)
	return m.survivor(v.id) >= max(first, 1)
}

// plan takes the repeat that has a retraction's text, if there is one.
func (m *remedy) plan(r retraction, proof *repeat, isAnswered bool) {
	v, keeper, places := m.load(r.Id), r.Id, m.heirs(r)
	isRepeatedAfterMove := v.Withdrawn && proof != nil // another retraction would reach the correction
	switch isLatest := v.Number == r.Number && !m.isPutSince(r.Id); {
	case isLatest && keys.WhollyRetracted(v):
	case isLatest && !isRepeatedAfterMove && len(r.Chunks) == 0:
		m.whole[r.Id] = r.spare
	case isLatest && !isRepeatedAfterMove:
		if !keys.RetractsAll(v, r.Chunks) {
			m.strikes = append(m.strikes, &wire.VersionCommand_Retract{Id: r.Id, Chunks: r.Chunks, ExpectedVersion: &r.Number})
		}
	default:
		if places = append(places, r.version()); proof != nil {
			keeper = proof.Id
		} else {
			m.forgotten[r.Id] = true
		}
		likely, unlikely := m.sources(r)
		m.planUnlikely(unlikely)
		for _, old := range append(likely, r.version()) {
			places = append(places, m.planSurvivor(r, old, proof != nil)...)
		}
	}
	for _, place := range places {
		id, v := place.id, m.load(place.id)
		m.planPlace(place, keeper)
		// Whoever has put a document with retractions has had them applied, or has said reinstate.
		isScreened := isAnswered && (keys.HasRetractions(v) || len(m.repeats[id]) > 0)
		isSameText := proof == nil && r.Digest != 0 && r.Digest == versions.RetractionOf(id, v, nil).Digest
		if m.isPutSince(id) && !v.Retracted && (!isScreened || isSameText) {
			m.whole[id] = r.spare
		}
	}
}

// planUnlikely moves such sources on, so that only what the next import finds of them is served.
func (m *remedy) planUnlikely(sources []version) {
	for _, old := range sources {
		if m.servesSurvivor(old.id) && m.hasSurvived(old) && len(m.departures(old)) > 0 {
			m.displaced[old.id] = true
		}
	}
}

// planPlace keeps out of an id what another's record does.
func (m *remedy) planPlace(place version, keeper string) {
	id := place.id
	if m.servesSurvivor(id) && !m.hasSurvived(place) {
		m.displaced[id] = true
	}
	if id != keeper && !slices.Contains(m.inherits[id], keeper) {
		m.inherits[id] = append(m.inherits[id], keeper)
	}
}

// planSurvivor deals with what the loss left under an id that retracted text had. It returns where that has moved since,
// and where its parts have, unless a repeat has found the text.
func (m *remedy) planSurvivor(r retraction, old version, isRepeated bool) (moved []version) {
	if !m.hasSurvived(old) {
		return nil
	}
	moved = walk(version{old.id, m.survivor(old.id)}, func(v version) (next []version) {
		for _, l := range m.outOf[v.id] {
			if (l.vacates() || !isRepeated) && !m.isLost(l.at) && l.from.number >= v.number && !slices.Contains(r.spare, l.to.id) {
				next = append(next, l.to)
			}
		}
		return next
	})
	if m.servesSurvivor(old.id) && (isRepeated || len(moved) > 0 || !m.planRelocation(r, old.id)) {
		m.whole[old.id] = r.spare
	}
	return moved
}
