package backup

import (
	"bytes"
	"cmp"
	"context"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A store that has gone back holds, under keys.RecoveredID, the copies whose documents it can't tell. Each cluster numbers
// those for itself, so a copy is known by its own id. None may be listed twice: the end of either hold would drop it.

// copyIn returns the id of the copy that a kept version's record lists, or "" if there is none.
func copyIn(record *wire.Op) string {
	var kept wire.KeptVersion
	if kept.UnmarshalVT(record.GetValue()) != nil {
		return ""
	}
	return kept.Copy
}

// ownersOfRecovered returns, by copy, the documents that this cluster can name for what the old one has recovered.
// Its backup was then taken during the writes that were lost.
func (n *news) ownersOfRecovered() map[string]string {
	recovered, owners := map[string]bool{}, map[string]string{}
	for _, d := range n.under(hasPrefix(keys.KeptPrefix(keys.RecoveredID))) {
		recovered[copyIn(d.theirs)] = d.theirs != nil
	}
	note := func(key []byte, record *wire.Op) {
		if hasAnyPrefix(key, keys.AllKeptPrefix) && recovered[copyIn(record)] && keys.KeptDocument(key) != keys.RecoveredID {
			owners[copyIn(record)] = keys.KeptDocument(key)
		}
	}
	for key, record := range n.edits.before {
		note([]byte(key), record)
	}
	for _, d := range n.changed {
		note(d.key, d.ours)
	}
	return owners
}

// listRecovered holds those documents as their copies are held there.
func (l *lister) listRecovered(n *news, holds []*wire.HoldRecord) {
	owners := n.ownersOfRecovered()
	for _, d := range n.under(hasPrefix(keys.KeptPrefix(keys.RecoveredID))) {
		if doc, isKnown := owners[copyIn(d.theirs)]; isKnown {
			for _, hold := range holds {
				l.add(restriction{Kind: kindHold, Document: doc, Reason: hold.Reason}, "hold %q for %q, with %q", doc, hold.Reason, keys.RecoveredID)
			}
		}
	}
}

// planRecovered is planCopies for keys.RecoveredID. A copy keeps its number unless this cluster has used that.
func (l *lister) planRecovered(ctx context.Context, n *news) (copies []heldCopy, missing []string, _ error) {
	prefix, holdsKey := keys.KeptPrefix(keys.RecoveredID), keys.Under(keys.HoldsPrefix, keys.RecoveredID)
	ours, err := l.Read(ctx, token.Versions, &wire.GetRequest{Keys: [][]byte{holdsKey}, Prefixes: [][]byte{prefix}})
	if err != nil {
		return nil, nil, err
	}
	var last uint64
	for key := range ours.Values {
		if key != string(holdsKey) {
			last = max(last, keys.KeptNumber([]byte(key)))
		}
	}
	isHeld, owners := ours.Values[string(holdsKey)] != nil || n.changed[string(holdsKey)].theirs != nil, n.ownersOfRecovered()
	for _, d := range n.laterKept() {
		if d.theirs == nil || !bytes.HasPrefix(d.key, prefix) {
			continue
		}
		_, kept, err := parsePair[wire.KeptVersion](d.pair)
		if err != nil {
			return nil, nil, err
		}
		doc, copied := cmp.Or(owners[kept.Copy], keys.RecoveredID), n.keptThere(keys.RecoveredID, keys.VersionKey(kept.Copy))
		found, err := readEach(ctx, l, token.Versions, [][]byte{keys.VersionKey(kept.Copy), keys.PurgedHereKey(doc)}, bytes.Clone)
		switch {
		case err != nil:
			return nil, nil, err
		case found[0] != nil, !isHeld && kept.Since > 0:
		case l.isPurgedApartFrom(n.history, doc, found[1]):
			why := ", which has been purged here"
			if doc == keys.RecoveredID {
				why = ", which may be of a document that has been purged here"
			}
			missing = append(missing, keptName(d.key)+why)
		case copied.theirs == nil:
			missing = append(missing, keptName(d.key))
		default:
			last = max(last+1, keys.KeptNumber(d.key))
			record := entry{key: copied.key, value: copied.theirs.Value}
			copies = append(copies, heldCopy{record, keys.KeptKey(keys.RecoveredID, last), doc, found[1].GetValue()})
		}
	}
	return copies, missing, nil
}
