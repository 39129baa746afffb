package mirror

import (
	"cmp"
	"context"
	"slices"

	"github.com/bits-and-blooms/bitset"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/access"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

const mostPlaces, mostNamed = 100_000, 5

// Impact says who would gain and lose which documents if the permission store had some further ops.
func (f *Frozen) Impact(ctx context.Context, ops []*wire.Op) (*picketv1.PreviewResponse, error) {
	after, touched, err := f.state.with(ops)
	if err != nil {
		return nil, err
	}
	users := slices.Concat(f.state.users(), after.users())
	slices.Sort(users)
	users = slices.Compact(users)
	size, work := uint(len(users)), newEffort(ctx)
	c := &comparison{
		names: users, touched: touched,
		before: newAudience(work, f.state, users, f.Token.Time), after: newAudience(work, after, users, f.Token.Time),
		gainers: bitset.New(size), losers: bitset.New(size),
		could: bitset.New(size), can: bitset.New(size), scratch: bitset.New(size), result: &picketv1.PreviewResponse{},
	}
	c.noteDifferences()
	plain, ruled := c.sortDocuments(f)
	for folder, documents := range plain {
		if r := (ownRules{parent: folder, inherits: true}); work.spend(1) && c.mayDiffer(r) {
			name := func() string { return "folder:" + string(f.state.folders.name(id(folder))) }
			c.compare(name, documents, r, r)
		}
	}
	for _, doc := range ruled {
		was := c.before.rulesOfDocument(doc.id)
		if work.spend(1) && (touched[doc.id] || c.mayDiffer(was)) {
			is := c.after.rulesOfDocument(doc.id) // a document with a version keeps its id
			name := func() string { return "doc:" + string(f.state.documents.name(doc.id)) }
			c.compare(name, 1, was, is)
		}
	}
	c.keepFirstPlaces()
	c.result.PeopleGaining, c.result.PeopleLosing = uint64(c.gainers.Count()), uint64(c.losers.Count())
	return c.result, work.err
}

// with returns the state after some ops, and the documents that those name. It shares the shards that they leave alone.
func (s *state) with(ops []*wire.Op) (after *state, touched map[id]bool, _ error) {
	after, touched = s.emptyLike(), map[id]bool{}
	after.principals.copyFrom(&s.principals)
	after.folders.copyFrom(&s.folders)
	after.limits.copyFrom(&s.limits)
	after.ends.copyFrom(&s.ends)
	after.departures = s.departures
	after.departures.share()
	var written [keys.Partitions]bool
	for _, op := range ops {
		if fact, err := keys.ParseFact(op.Key, op.Value); err == nil && fact.Bucket < keys.Partitions {
			written[s.documents.number(s.documents.hash(fact.Owner))] = true
			touched[s.documents.find(fact.Owner)] = true
		}
	}
	for number := range s.documents.shards {
		if ours, theirs := &after.documents.shards[number], &s.documents.shards[number]; written[number] {
			ours.copyFrom(theirs)
		} else {
			ours.entries, ours.slots, ours.names, ours.sets = theirs.entries, theirs.slots, theirs.names, theirs.sets
		}
	}
	// Nothing that the documents name before may lose its id, or the two states would mean different things by it.
	after.folders.pin()
	after.principals.pin()
	return after, touched, after.apply(token.Permissions, ops)
}

func (t *table[Row]) pin() {
	t.each(func(i id, _ *Row, _ *sets) {
		s, position := t.locate(i)
		s.addReferences(position, 1)
	})
}

type comparison struct {
	names         []string
	before, after *audience
	touched       map[id]bool
	// regrouped has the principals whose members may differ, or have another level or suspension.
	regrouped map[access.Principal]bool
	// folders remembers whether each one's chain may differ.
	folders map[uint32]bool

	could, can, scratch *bitset.BitSet
	gainers, losers     *bitset.BitSet
	result              *picketv1.PreviewResponse
}

// noteDifferences goes up from the groups whose direct members differ, and from the users who differ themselves. It
// needs only the later memberships, since the group of one that has ended is among those.
func (c *comparison) noteDifferences() {
	c.regrouped, c.folders = map[access.Principal]bool{}, map[uint32]bool{}
	var found []access.Principal
	note := func(p access.Principal) {
		if !c.regrouped[p] {
			c.regrouped[p], found = true, append(found, p)
		}
	}
	differs := func(was, is *membership, p access.Principal) bool {
		return !slices.EqualFunc(was.directMembers(p), is.directMembers(p), func(a, b *member) bool { return a.principal == b.principal })
	}
	c.after.principals.each(func(i id, _ *principal, _ *sets) {
		if p := access.Principal(i); differs(c.before.grants, c.after.grants, p) || differs(c.before.walls, c.after.walls, p) {
			note(p)
		}
	})
	for position, was := range c.before.users {
		if is := c.after.users[position]; is.Level != was.Level || is.Suspended != was.Suspended {
			note(access.Principal(c.after.principals.find([]byte("user:" + c.names[position]))))
		}
	}
	for i := 0; i < len(found); i++ { //nolint:intrange // it grows on the way
		for _, group := range c.after.allGroupsOf(found[i]) {
			note(group)
		}
	}
}

type ruledDocument struct {
	id     id
	parent uint32
}

// sortDocuments counts the documents that only follow their folder, and lists the others by folder.
func (c *comparison) sortDocuments(f *Frozen) (plain map[uint32]uint64, ruled []ruledDocument) {
	plain = map[uint32]uint64{}
	f.state.documents.each(func(i id, d *document, _ *sets) {
		switch {
		case f.heldChunks(i, d) == 0:
		case d.rule == rule{parent: d.parent} && !c.touched[i]:
			plain[d.parent]++
		default:
			ruled = append(ruled, ruledDocument{i, d.parent})
		}
	})
	slices.SortFunc(ruled, func(a, b ruledDocument) int { return cmp.Compare(a.parent, b.parent) })
	return plain, ruled
}

// mayDiffer is false if a rule that hasn't changed itself is sure to admit the same people.
func (c *comparison) mayDiffer(r ownRules) bool {
	isRegrouped := func(p access.Principal) bool { return c.regrouped[p] }
	return len(r.departures) > 0 || slices.ContainsFunc(r.viewers, isRegrouped) || slices.ContainsFunc(r.blocked, isRegrouped) ||
		slices.ContainsFunc(r.required, isRegrouped) || c.folderMayDiffer(r.parent)
}

func (c *comparison) folderMayDiffer(folder uint32) bool {
	differs, known := c.folders[folder]
	if known || folder == 0 {
		return differs
	}
	was := c.before.rulesOfFolder(folder)
	differs = !was.equal(c.after.rulesOfFolder(folder)) || c.mayDiffer(was)
	c.folders[folder] = differs
	return differs
}

func (c *comparison) compare(name func() string, documents uint64, was, is ownRules) {
	oldLevel, wasWalled := c.before.admitted(c.could, c.scratch, was)
	level, walled := c.after.admitted(c.can, c.scratch, is)
	if c.could.Equal(c.can) {
		return
	}
	place := &picketv1.AffectedPlace{
		Place: name(), Documents: documents, Walled: walled || wasWalled, Level: uint32(max(level, oldLevel)),
	}
	if place.PeopleGaining, place.Gaining = c.onlyIn(c.can, c.could, c.gainers); place.PeopleGaining > 0 {
		c.result.DocumentsGained += documents
	}
	if place.PeopleLosing, place.Losing = c.onlyIn(c.could, c.can, c.losers); place.PeopleLosing > 0 {
		c.result.DocumentsLost += documents
	}
	c.result.Total++
	if c.result.Places = append(c.result.Places, place); len(c.result.Places) >= 2*mostPlaces {
		c.keepFirstPlaces()
	}
}

// onlyIn counts those in one set and not the other, names the first, and adds them to a total.
func (c *comparison) onlyIn(one, other, total *bitset.BitSet) (count uint32, first []string) {
	one.Copy(c.scratch)
	if c.scratch.InPlaceDifference(other); c.scratch.None() {
		return 0, nil
	}
	total.InPlaceUnion(c.scratch)
	var room [mostNamed]uint
	_, positions := c.scratch.NextSetMany(0, room[:])
	for _, position := range positions {
		first = append(first, c.names[position])
	}
	return uint32(c.scratch.Count()), first
}

func (c *comparison) keepFirstPlaces() {
	rank := func(p *picketv1.AffectedPlace) int {
		switch {
		case p.PeopleGaining == 0:
			return 2
		case p.Walled || p.Level > 0:
			return 0
		}
		return 1
	}
	size := func(p *picketv1.AffectedPlace) uint64 {
		return p.Documents * uint64(cmp.Or(p.PeopleGaining, p.PeopleLosing))
	}
	slices.SortFunc(c.result.Places, func(a, b *picketv1.AffectedPlace) int {
		if order := cmp.Or(rank(a)-rank(b), cmp.Compare(size(b), size(a))); order != 0 {
			return order
		}
		return cmp.Compare(a.Place, b.Place)
	})
	c.result.Places = c.result.Places[:min(len(c.result.Places), mostPlaces)]
}
