package backup

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"strconv"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/versions"
)

// Once the old cluster's records are merged, no import sees the text move that moved there. So the catch-up must give its
// takers what has been closed here, where the text was still in its first document.

// A bequest is a record of ours with restrictions, and the old cluster's documents that have its text.
type bequest struct {
	from   string
	closed *wire.Version
	takers []taker
}

// An arrival is what stays of a link when an edit of its giver renews it.
type arrival struct {
	from, to string
	first    uint64
}

// findTheirTakers comes before the survivor's links are brought in.
func (m *merger) findTheirTakers(ctx context.Context) error {
	givers, known := map[string]bool{}, map[arrival]bool{}
	err := compare(ctx, m.Session, m.old, keys.NewSet(keys.Retention), func(p pair) error {
		if hasAnyPrefix(p.key, keys.AllLinksPrefix, keys.AllExpectedPrefix) {
			from, to, first := keys.ParseLinkKey(p.key)
			if givers[from] = true; p.ours != nil && !m.edited.brought[string(p.key)] && bytes.HasPrefix(p.key, keys.AllLinksPrefix) {
				known[arrival{from, to, first}] = true
			}
		}
		return nil
	})
	// A copy that this cluster has had too is a document in its own right.
	isNews := func(l versions.Link) bool {
		return !known[arrival{l.From, l.To, l.First}] && m.edited.linked[[2]string{l.From, l.To}] == 0 || m.old.files.HasLeft(l)
	}
	docs := slices.Sorted(maps.Keys(m.edited.closed))
	for _, doc := range slices.Sorted(maps.Keys(givers)) {
		if m.edited.closed[doc] == nil && (m.edited.before == nil || len(m.old.files.Expected(doc)) > 0) {
			docs = append(docs, doc)
		}
	}
	for _, doc := range docs {
		if err == nil {
			err = m.findTakersOf(ctx, doc, isNews)
		}
	}
	return cmp.Or(err, m.old.files.Err(), m.flush())
}

func (m *merger) findTakersOf(ctx context.Context, doc string, isNews func(versions.Link) bool) error {
	starts := m.old.files.Expected(doc)
	if len(starts)+len(m.old.files.Links(doc)) == 0 {
		return nil
	}
	ours, err := m.readVersion(ctx, doc)
	if err != nil || ours.Number == 0 {
		return err
	}
	for _, l := range starts { // a feed has named the id there, and only this cluster has had it
		l.Last, l.Doubted = ours.Number, !isSameLoad(ours, m.old.files.Record(l.To))
		err = cmp.Or(err, m.link(doc, l.To, l.MoveRecord))
	}
	closed := m.edited.closed[doc]
	if m.edited.before == nil && max(ours.Written, ours.ExpiryWritten) > 0 && isStricter(ours, m.old.files.Record(doc)) {
		closed = ours
	}
	if closed == nil {
		return err
	}
	shared := append(slices.Clone(m.edited.replaced[doc]), ours)[0].Number
	if shared > m.origin.VersionsUsed { // any of their versions may be the file that was put here
		shared = 1
	}
	b := bequest{from: doc, closed: closed}
	for _, l := range append(starts, arrivalAt(doc, min(shared, closed.Number))) {
		for _, to := range takersOver(l, m.old.files, 0, isNews) {
			if to.ID != doc && !to.IsPending() {
				b.takers = append(b.takers, to)
			}
		}
	}
	m.bequests = append(m.bequests, b)
	return err
}

// restrictTheirTakers comes after the records are merged, so that each taker has one.
func (m *merger) restrictTheirTakers(ctx context.Context) error {
	for _, b := range m.bequests {
		if err := m.passOn(ctx, b.from, b.closed, b.takers); err != nil {
			return err
		}
		var places []string
		if m.hasMovedSince(b.from, m.old.files.Record(b.from)) {
			places = m.old.laterPlaces(b.from, b.closed.Number)
		}
		for _, to := range b.takers { // what only seems to be made from a retracted file is listed
			if !keys.WhollyRetracted(b.closed) || !to.isMade || to.Sure || to.Record.Retracted || slices.Contains(places, to.ID) {
				continue
			}
			v, err := m.readVersion(ctx, to.ID)
			if err = cmp.Or(err, m.out.add(unkeptText(to.ID, v))); err != nil {
				return err
			}
		}
	}
	return m.flush()
}

// wallTheirTakers gives text that has left a document there the walls and level which that has been given here.
func (c *catchUp) wallTheirTakers(ctx context.Context, old *survivor) error {
	documents, err := c.readEdits(ctx, token.Versions)
	if err != nil {
		return err
	}
	givers, err := c.giversRestrictedHere(ctx, old)
	copies, walled := c.copier(ctx), map[string]bool{}
	for _, from := range givers {
		for _, l := range old.files.Links(from) {
			key := keys.LinkKeys(from, l.To, l.MoveRecord)[0]
			stored, readErr := old.Get([][]byte{key}, nil) // release 0.1.2 stored no links
			err = cmp.Or(err, readErr)
			isNews := documents.brought[string(key)] || (documents.before == nil || len(stored) == 0) && c.isLater(old, old.files.Record(l.To))
			if !isNews || documents.linked[[2]string{from, l.To}] > 0 {
				continue
			}
			for _, heir := range old.files.HeirsOver(l, old.files.HasLeft) {
				if heir.ID != from && heir.Record.MovedTo == "" && err == nil {
					walled[strconv.Quote("doc:"+heir.ID)] = true
					err = c.repeatCopy(ctx, lostCopy{From: from, To: heir.ID, Vacated: l.IsMove() && l.Last == old.files.Record(from).Number}, copies)
				}
			}
		}
	}
	if len(walled) > 0 {
		c.Say("These get the present walls and levels of the files that their text came from, which may have been restricted here: %s. "+
			"See picket lift.", wholeList(slices.Collect(maps.Keys(walled))))
	}
	return cmp.Or(err, old.files.Err(), copies.flush())
}

// giversRestrictedHere returns the survivor's givers whose walls, level or parent a client has changed, or whose folders'.
func (c *catchUp) giversRestrictedHere(ctx context.Context, old *survivor) ([]string, error) {
	rules, err := c.readEdits(ctx, token.Permissions)
	if err != nil || !rules.some || rules.before == nil && len(c.best[token.Permissions]) == 0 {
		return nil, err
	}
	changed, err := c.changedFacts(ctx, cmp.Or(c.best[token.Permissions]...), rules)
	changed = slices.DeleteFunc(changed, func(key string) bool {
		f, _ := keys.ParseFact([]byte(key), nil) // any other key has no relation
		return f.Relation != keys.Blocked && f.Relation != keys.Level && f.Relation != keys.Parent
	})
	if err != nil || len(changed) == 0 {
		return nil, err
	}
	links, err := old.Get(nil, [][]byte{keys.AllLinksPrefix})
	if err != nil {
		return nil, err
	}
	takers := forwards{}
	for _, op := range links {
		from, _, _ := keys.ParseLinkKey(op.Key)
		takers[from] = nil
	}
	for op, err := range old.records(keys.Through(keys.Partitions - 1)) {
		v := &wire.Version{}
		if err = cmp.Or(err, v.UnmarshalVT(op.GetValue())); err != nil {
			return nil, err
		}
		if v.MovedTo != "" || len(v.Transfers) > 0 { // all that release 0.1.2 recorded
			takers[string(keys.Name(op.Key))] = nil
		}
	}
	return c.giversUnderEditedRules(ctx, takers, rules, changed)
}
