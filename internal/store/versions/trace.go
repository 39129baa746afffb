package versions

import (
	"maps"
	"slices"
	"strings"

	"larkmoor.example/picket/internal/schema/feedmoves"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
)

// A Tracer follows files as the store does, but from outside it. It changes nothing, and keeps its first error.
type Tracer struct{ w *writer }

// A Getter returns those of the keys that exist, and all keys under each prefix.
type Getter func(keys, prefixes [][]byte) ([]*wire.Op, error)

// A Link says that text has gone from one document to another.
type Link struct {
	From, To string
	*wire.MoveRecord
}

// IsMove reports whether the whole file has gone.
func (l Link) IsMove() bool { return link{MoveRecord: l.MoveRecord}.isMove() }

// A Place is a document that has a file's text from version First on, or will with its next put.
type Place struct {
	ID     string
	First  uint64
	Record *wire.Version
	// Sure says that no guess leads to it.
	Sure bool
	// IsHost says that the text has joined a file that was there before.
	IsHost bool
	// IsDoubted is set by Hosts. It says that the part may be of another file, which has had one of the same ids.
	IsDoubted bool
}

// IsPending reports whether the text has yet to be put.
func (p Place) IsPending() bool { return p.First > p.Record.Number }

// NewTracer reads the records of any release.
func NewTracer(get Getter) *Tracer {
	return &Tracer{&writer{tx: &overlay{get: get, written: map[string]map[string][]byte{}}}}
}

// Err says why the results so far may be incomplete.
func (t *Tracer) Err() error { return t.w.err }

// Record is empty for a document that never had a version.
func (t *Tracer) Record(id string) *wire.Version { return t.w.load(id) }

// Links returns those from a document.
func (t *Tracer) Links(id string) (links []Link) {
	for _, l := range t.w.linksFrom(id) {
		links = append(links, Link{l.from, l.to, l.MoveRecord})
	}
	return links
}

// Places returns the documents that a retraction of a version's file would reach, its own included.
func (t *Tracer) Places(id string, number uint64) []Place {
	k := t.w.newWalk()
	k.add(step{id: id, number: number, sure: true})
	return k.present(k.onward())
}

// StandsFor returns the sorted ids that whatever closes an ended id also closes.
func (t *Tracer) StandsFor(id string) []string {
	return feedmoves.IDsOf(t.w.standsFor(id, t.w.load(id)), id)
}

// Beyond is Places for the far end of a link.
func (t *Tracer) Beyond(l Link) []Place {
	k := t.w.newWalk()
	k.cross(link{l.From, l.To, l.MoveRecord}, true)
	return k.present(k.onward())
}

// HasLeft reports whether a link's text is no longer in its giver's file.
func (t *Tracer) HasLeft(l Link) bool {
	return !t.w.isCopy(link{l.From, l.To, l.MoveRecord}, t.w.history(l.From))
}

// Heirs returns the documents that would be held if a link's giver had been held when it was made.
func (t *Tracer) Heirs(l Link) []Place { return t.HeirsOver(l, func(Link) bool { return true }) }

// HeirsOver is Heirs for something that only some links pass on, besides those that Places follows.
func (t *Tracer) HeirsOver(l Link, passes func(Link) bool) []Place {
	if !passes(l) {
		return nil
	}
	k := t.w.newWalk()
	k.cross(link{l.From, l.To, l.MoveRecord}, true)
	var all []place
	for len(k.queue) > 0 && k.err == nil {
		for _, p := range k.onward() {
			all = append(all, p)
			for _, next := range k.of(p.id).links {
				if p.first <= next.Last && next.Last <= p.last && passes(Link{next.from, next.to, next.MoveRecord}) {
					k.cross(next, false)
				}
			}
		}
	}
	return k.present(all)
}

func (k *walk) present(all []place) (places []Place) {
	for _, p := range slices.Concat(presentAmong(all), slices.DeleteFunc(slices.Clone(all), func(p place) bool { return !p.isPending() })) {
		isHost := !p.sure && !p.arrivedSure && p.first > 1 && !slices.Contains(k.of(p.id).ends, p.first-1)
		places = append(places, Place{ID: p.id, First: p.first, Record: p.latest, Sure: p.sure, IsHost: isHost})
	}
	return places
}

// An overlay is a store.Txn over records that it can only read. A walk writes the links that it makes of earlier
// releases' moves, and those stay in memory.
type overlay struct {
	store.Txn
	get Getter
	// written is by group of keys, and then by key.
	written map[string]map[string][]byte
}

// groupOf returns what a key shares with any prefix that it is scanned by: its bucket, its kind and one id.
func groupOf(key []byte) string {
	const kindEnd = 4
	if len(key) <= kindEnd {
		return string(key)
	}
	return string(key[:min(len(key), kindEnd+1+int(key[kindEnd]&0x7f))])
}

func (o *overlay) Get(key []byte) ([]byte, bool, error) {
	if value, ok := o.written[groupOf(key)][string(key)]; ok {
		return value, true, nil
	}
	found, err := o.get([][]byte{key}, nil)
	if len(found) == 0 {
		return nil, false, err
	}
	return found[0].Value, true, err
}

func (o *overlay) Scan(prefix []byte, visit func(key, value []byte)) error {
	found, err := o.get(nil, [][]byte{prefix})
	values := map[string][]byte{}
	for _, op := range found {
		values[string(op.Key)] = op.Value
	}
	for key, value := range o.written[groupOf(prefix)] {
		if strings.HasPrefix(key, string(prefix)) {
			values[key] = value
		}
	}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		visit([]byte(key), values[key])
	}
	return err
}

func (o *overlay) Set(key, value []byte) error {
	group := groupOf(key)
	if o.written[group] == nil {
		o.written[group] = map[string][]byte{}
	}
	o.written[group][string(key)] = value
	return nil
}

// Revision is that of no write.
func (*overlay) Revision() uint64 { return 0 }

// Protocol implements store.Txn. A walk only reads, so today's rules can do no harm.
func (*overlay) Protocol() uint32 { return wire.Protocol }

// Delete is only ever for a move that has been converted, which the walk doesn't read again.
func (*overlay) Delete([]byte) error { return nil }

// OthersReached returns the served documents that some retractions would close besides those that they name.
func (t *Tracer) OthersReached(retracts []*wire.VersionCommand_Retract, spared []string) []string {
	cmd := &wire.VersionCommand{Retracts: retracts, Spare: spared}
	t.w.followRetractions(cmd)
	return t.w.linking.others
}
