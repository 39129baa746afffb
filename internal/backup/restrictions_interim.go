package backup

import (
	"bytes"
	"maps"
	"slices"

	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// An interim has every value that some changes gave a record that may restrict, and not only the last.
//
// A restore to an earlier time needs them all. A wall that stood until a document was redacted is absent at both
// ends, but nobody has lifted it from the earlier version.
type interim [2]map[string][]interimValue

type interimValue struct {
	revision uint64
	op       *wire.Op
}

func newInterim() interim { return interim{{}, {}} }

// add takes those of a part's changes that are wanted.
func (in interim) add(part *wire.ArchivePart, wanted func(token.Store, *wire.Change) bool) {
	for _, of := range token.Stores {
		take := [...]func(interimValue){token.Permissions: in.addPermission, token.Versions: in.addExpiry}[of]
		for _, change := range *changesOf(part, of) {
			if !wanted(of, change) {
				continue
			}
			for _, op := range change.Ops {
				take(interimValue{change.Revision, op})
			}
		}
	}
}

func (in interim) addPermission(v interimValue) {
	if bucket := keys.BucketOf(v.op.Key); !bucket.HoldsFacts() && bucket != keys.Control || isTempWall(v.op) {
		return
	}
	values := in[token.Permissions][string(v.op.Key)]
	if n := len(values); n > 0 && values[n-1].revision == v.revision { // that one was never in force
		values = values[:n-1]
	}
	in[token.Permissions][string(v.op.Key)] = append(values, v)
}

// addExpiry keeps only a document's earliest.
func (in interim) addExpiry(v interimValue) {
	var earliest *int64
	if values := in[token.Versions][string(v.op.Key)]; len(values) > 0 {
		earliest = values[0].expiry()
	}
	if keys.Postpones(v.expiry(), earliest) {
		in[token.Versions][string(v.op.Key)] = []interimValue{v}
	}
}

func (v interimValue) expiry() *int64 {
	if version := recordOf(entry{key: v.op.Key, value: v.op.Value}); version != nil {
		return version.Expires
	}
	return nil
}

// layers returns one store's distinct values but the last. The first layer has each key's first value, and so on.
func (in interim) layers(of token.Store, last *overlay) (layers []*overlay) {
	for key, values := range in[of] {
		seen := []*wire.Op{last.ops[of][key]}
		for _, v := range values {
			if slices.ContainsFunc(seen, func(op *wire.Op) bool { return op.Deleted == v.op.Deleted && bytes.Equal(op.Value, v.op.Value) }) {
				continue
			}
			if len(layers) < len(seen) {
				layers = append(layers, newOverlay())
			}
			layers[len(seen)-1].ops[of][key] = v.op
			seen = append(seen, v.op)
		}
	}
	return layers
}

// listInterim lists the restrictions that the old cluster has made, and has changed again by the last values.
func (l *lister) listInterim(in interim, last *overlay, since token.Pair, read recordReader) error {
	for _, of := range token.Stores {
		for _, layer := range in.layers(of, last) {
			n := l.newNews(of, since[of].Revision)
			if err := layer.compare(read, n); err != nil {
				return err
			}
			list := l.listExpiries
			if of == token.Permissions {
				list = l.listFacts
				l.listCredentials(n)
			}
			if err := list(n); err != nil {
				return err
			}
		}
	}
	// Only a fact's last sources say who may end it.
	l.list = slices.DeleteFunc(l.list, func(r restriction) bool { return r.Kind == kindRecord })
	return nil
}

func (l *lister) listExpiries(n *news) error {
	for _, d := range n.under(isServedDocument) {
		c, err := n.documentChange(d)
		if err != nil {
			return err
		}
		if c.ours.Number > 0 && c.expiresSooner() {
			l.add(c.expiryFor(c.id), "%q: expire it at %s", c.id, trail.FormatTime(c.theirs.GetExpires()))
		}
	}
	return nil
}

// listLinksInOrder lists each change of a membership or a parent, in place of the lines that only compare the two ends.
// They are applied in their order, once every wall is in place. So whatever leaves a group or a folder keeps the walls of
// all that it has ever been inside, by the store's own rule.
func (l *lister) listLinksInOrder(n *news, in interim, read recordReader) error {
	var links []*wire.Op
	for _, key := range slices.Sorted(maps.Keys(in[token.Permissions])) {
		edits := l.edits[token.Permissions]
		if fact, err := keys.ParseFact([]byte(key), nil); err == nil && isLink(fact) && !edits.clients[key] && !edits.isClosedByHand([]byte(key)) {
			links = append(links, &wire.Op{Key: []byte(key)})
		}
	}
	relinked := map[string]bool{}
	for batch := range slices.Chunk(links, batchRecords) {
		ours, err := read(token.Permissions, batch)
		if err != nil {
			return err
		}
		for i, link := range batch {
			listed := len(l.list)
			l.listSteps(n, ours[i], in[token.Permissions][string(link.Key)])
			relinked[string(link.Key)] = len(l.list) > listed
		}
	}
	l.list = slices.DeleteFunc(l.list, func(r restriction) bool {
		return relinked[string(r.Key)] && (r.Kind == kindRemove || r.Kind == kindWallsOnly)
	})
	return nil
}

// listSteps takes our record of a link, which may be nil, and its later values.
func (l *lister) listSteps(n *news, now *wire.Op, values []interimValue) {
	for _, v := range values {
		was, _ := keys.ParseFact(v.op.Key, now.GetValue()) // the key has been parsed before
		is, _ := keys.ParseFact(v.op.Key, v.op.Value)
		if now != nil && (v.op.Deleted || !bytes.Equal(was.Target, is.Target)) {
			l.add(restriction{Kind: kindRelink, Key: v.op.Key, Value: now.Value, Revision: v.revision}, "revoke %s", quoteRow(was))
			l.listLeftByFeeds(n, v.op.Key, was)
			now = nil
		}
		if now == nil && !v.op.Deleted {
			now, is.WallsOnly = v.op, true
			l.add(restriction{Kind: kindRelink, Key: v.op.Key, Value: now.Value, Revision: v.revision, Adds: true}, "set %s", quoteRow(is))
		}
	}
}
