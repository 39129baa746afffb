package backup

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/permissions"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// touched is what clients' writes to this cluster bear on. A newer version among it may have text that they have closed,
// moved or deleted, which only a put or an import can tell. Any other is the same whether it comes before them or after.
type touched struct {
	docs map[string]bool
	// roots are those that a file has been put in here, or has left.
	roots map[string]bool
	// documents shows which roots have been imported here, even to no effect.
	documents *edits
	// texts and sentences are those of the versions that were put here, to which no link of the old cluster's leads.
	texts     map[string]bool
	sentences map[uint32]bool
}

func (t *touched) has(doc string, v *wire.Version) bool {
	isImported := v.Origin == wire.Version_ORIGIN_FILE && (t.roots[rootOf(doc)] || t.documents.mayHaveChanged(importedKey(doc)))
	return t.docs[doc] || t.texts[string(v.TextDigest)] || isImported ||
		slices.ContainsFunc(fingerprint.ParsePassages(v.Sketch), func(hash uint32) bool { return t.sentences[hash] })
}

// rootOf is empty for a file that was imported by itself.
func rootOf(doc string) string { return doc[:max(0, strings.IndexByte(doc, '/'))] }

func importedKey(file string) []byte {
	root, _, _ := strings.Cut(file, "/")
	return keys.Under(keys.ImportedPrefix, root)
}

// readTouched returns nil if a store's history no longer tells what clients have written.
func (c *catchUp) readTouched(ctx context.Context) (*touched, error) {
	documents, documentsErr := c.readEdits(ctx, token.Versions)
	rules, rulesErr := c.readEdits(ctx, token.Permissions)
	if err := cmp.Or(documentsErr, rulesErr); err != nil || documents.before == nil || rules.before == nil {
		return nil, err
	}
	t := &touched{
		docs: map[string]bool{}, roots: map[string]bool{}, documents: documents, texts: map[string]bool{}, sentences: map[uint32]bool{},
	}
	if !documents.data && !rules.data {
		return t, nil
	}
	takers, err := c.readTakers(ctx)
	if err != nil {
		return nil, err
	}
	givers, err := c.giversUnderEditedRules(ctx, takers, rules, slices.Collect(maps.Keys(rules.before)))
	if err != nil {
		return nil, err
	}
	relatives := forwards{}
	for from, all := range takers {
		for _, to := range all {
			relatives[from], relatives[to] = append(relatives[from], to), append(relatives[to], from)
		}
	}
	t.spread(relatives, slices.Collect(maps.Keys(documents.written)))
	for _, from := range givers {
		t.spread(takers, takers[from])
	}
	return t, c.touchWhatWasPut(ctx, t, documents)
}

// touchWhatWasPut leaves out the sentences that an untouched document serves anyway, such as a common heading.
func (c *catchUp) touchWhatWasPut(ctx context.Context, t *touched, documents *edits) error {
	var served []fingerprint.Passages
	err := compare(ctx, c.Session, c.best[token.Versions][0], keys.Through(keys.Partitions-1), func(p pair) error {
		doc := string(keys.Name(p.key))
		ours, _, err := parsePair[wire.Version](p)
		if ours.Number > c.origin.VersionsUsed {
			t.addText(append(documents.replaced[doc], ours))
		} else if !ours.Retracted && !t.docs[doc] {
			served = append(served, fingerprint.ParsePassages(ours.Sketch))
		}
		if documents.written[doc] && ours.Origin == wire.Version_ORIGIN_FILE && (ours.Number > c.origin.VersionsUsed || ours.MovedTo != "") {
			t.roots[rootOf(doc)] = true
		}
		return err
	})
	for _, passages := range served {
		for _, hash := range passages {
			delete(t.sentences, hash)
		}
	}
	return err
}

// spread adds some documents, and all that links lead to from them.
func (t *touched) spread(links forwards, docs []string) {
	for queue := slices.Clone(docs); len(queue) > 0; queue = queue[1:] {
		if doc := queue[0]; !t.docs[doc] {
			t.docs[doc], queue = true, append(queue, links[doc]...)
		}
	}
}

func (t *touched) addText(records []*wire.Version) {
	for _, v := range records {
		t.texts[string(v.TextDigest)] = len(v.TextDigest) > 0
		for _, sketch := range [][]byte{v.Sketch, v.RetractedSketch} {
			for _, hash := range slices.Concat(fingerprint.ParsePassages(sketch), fingerprint.RetractedPassages(sketch)) {
				t.sentences[hash] = true
			}
		}
	}
}

// readTakers returns, by document, those that either store of either cluster says its text has gone to.
func (c *catchUp) readTakers(ctx context.Context) (forwards, error) {
	takers := forwards{}
	note := func(p pair) error {
		var from, to string
		switch f, isForward := permissions.ParseForward(p.key); {
		case bytes.HasPrefix(p.key, keys.AllLinksPrefix), bytes.HasPrefix(p.key, keys.AllExpectedPrefix):
			from, to, _ = keys.ParseLinkKey(p.key)
		case bytes.HasPrefix(p.key, keys.AllMovesPrefix):
			from, to = keys.ParseMoveKey(p.key)
		case isForward && strings.HasPrefix(permissions.DepartedID(f.From), "doc:"):
			from, to = strings.TrimPrefix(permissions.DepartedID(f.From), "doc:"), strings.TrimPrefix(permissions.DepartedID(f.To), "doc:")
		default:
			return nil
		}
		takers[from] = append(takers[from], to)
		return nil
	}
	return takers, cmp.Or(
		compare(ctx, c.Session, c.best[token.Versions][0], keys.NewSet(keys.Retention), note),
		compare(ctx, c.Session, c.best[token.Permissions][0], keys.NewSet(keys.Derived), note))
}

// giversUnderEditedRules returns the givers whose rules, or whose folders', have keys among those that a client
// has changed. That client saw their text where the backup has it.
func (c *catchUp) giversUnderEditedRules(ctx context.Context, takers forwards, rules *edits, changed []string) (givers []string, _ error) {
	edited := map[string]bool{}
	for _, key := range changed {
		if fact, err := keys.ParseFact(bytes.TrimPrefix([]byte(key), keys.PinKey(nil)), nil); err == nil {
			edited[fact.Name()] = true
		}
	}
	at, err := c.Fence(ctx, token.Permissions)
	if err != nil || len(edited) == 0 {
		return nil, err
	}
	ours := factReader{get: c.getter(ctx, token.Permissions, at)}
	restoredParent := func(name string) string {
		key := keys.FactKey(name, keys.Parent, "")
		op, isWritten := rules.restored[string(key)]
		for _, f := range ours.of(name) {
			if !isWritten && f.Relation == keys.Parent {
				op = f.op
			}
		}
		if parent, err := keys.ParseFact(key, op.GetValue()); err == nil && op != nil {
			return containerOf(parent)
		}
		return ""
	}
	for from := range takers {
		name, seen := "doc:"+from, map[string]bool{}
		for name != "" && !edited[name] && !seen[name] {
			seen[name] = true
			name = restoredParent(name)
		}
		if name != "" {
			givers = append(givers, from)
		}
	}
	return givers, ours.err
}
