package backup

import (
	"bytes"
	"context"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/ingest/importer"
	"larkmoor.example/picket/internal/schema/keys"
)

var registerPrefix = keys.Sources.Key(importer.RegisterPrefix)

// mergeRegister joins the registers of files without text. An id may be on another page in each, so it needs them all.
func (c *catchUp) mergeRegister(ctx context.Context, old *survivor, edited *edits, pages map[string]pair) error {
	pageAt := func(n int) pair {
		key := keys.Sources.Key(importer.RegisterPageName(n))
		return pair{key, pages[string(key)].ours, pages[string(key)].theirs}
	}
	var begun, ours, theirs [][]byte
	isBehind := true
	for n := range len(pages) {
		p := pageAt(n)
		if p.ours != nil {
			ours, isBehind = append(ours, p.ours.Value), isBehind && p.theirs != nil && c.mayReplace(old, edited, p)
		}
		if p.theirs != nil {
			theirs = append(theirs, p.theirs.Value)
		}
		if c.mayReplace(old, edited, p) {
			begun = append(begun, p.ours.GetValue())
		} else if c.followsOurs(old) {
			begun = append(begun, edited.before[string(p.key)].GetValue())
		}
	}
	merged, out := theirs, c.writer(ctx, old.of)
	var err error
	if !isBehind {
		if merged, err = importer.MergeRegisters(begun, ours, theirs); err != nil {
			return err
		}
	}
	if !isBehind || edited.before == nil || len(edited.written) > 0 { // an import may have run here
		if merged, err = c.noteLateEntries(ctx, ours, merged); err != nil {
			return err
		}
	}
	for n, page := range merged {
		if p := pageAt(n); !bytes.Equal(page, p.ours.GetValue()) {
			if err := out.add(p.set(page)); err != nil {
				return err
			}
		}
	}
	return out.flush()
}

func (c *catchUp) noteLateEntries(ctx context.Context, ours, merged [][]byte) ([][]byte, error) {
	if len(merged) == 0 {
		return nil, nil
	}
	documents, err := c.readEdits(ctx, token.Versions)
	if err != nil {
		return nil, err
	}
	var restored []string
	for id, replaced := range documents.replaced {
		if was := replaced[0]; was.Number <= c.origin.VersionsUsed && !was.Withdrawn && was.MovedTo == "" {
			restored = append(restored, id)
		}
	}
	return importer.NoteLateEntries(ours, merged, c.origin.VersionsUsed, restored)
}
