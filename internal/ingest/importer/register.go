package importer

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/tree"
	"larkmoor.example/picket/internal/schema/keys"
)

// The register of files without text is stored in pages: see keys.RegisterPrefix.
const (
	registerFormat = keys.RegisterFormat
	// registerPage is the size at which a page takes no more ids. Its entries then still have room to grow.
	registerPage = 128 << 10
	// fullRegisterPage is the size that they may grow to. One that would pass it is written again in a later page,
	// which overrides the earlier.
	fullRegisterPage = 512 << 10
)

// RegisterPrefix begins the name of each page.
const RegisterPrefix = keys.RegisterPrefix

// RegisterPageName returns the source under which a page is stored.
func RegisterPageName(page int) string { return fmt.Sprint(RegisterPrefix, page) }

// readRegisterPage returns no bytes for a page past the last.
func (s *session) readRegisterPage(ctx context.Context, page int) (entries map[string]tree.Textless, stored []byte, err error) {
	resp, err := patiently(ctx, s.cluster.ListRoots, &picketv1.ListRootsRequest{Source: RegisterPageName(page)})
	if err != nil {
		return nil, nil, err
	}
	entries, err = parseRegisterPage(page, resp.GetHistory())
	return entries, resp.GetHistory(), err
}

func parseRegisterPage(page int, stored []byte) (map[string]tree.Textless, error) {
	entries := map[string]tree.Textless{}
	if len(stored) == 0 {
		return entries, nil
	}
	body, ok := bytes.CutPrefix(stored, []byte(registerFormat))
	if !ok || json.Unmarshal(body, &entries) != nil {
		return nil, fmt.Errorf("the source %q is in a format that this release doesn't know", RegisterPageName(page))
	}
	return entries, nil
}

func (c catalog) Register(ctx context.Context) (map[string]tree.Textless, error) {
	all := map[string]tree.Textless{}
	for page := 0; ; page++ {
		entries, stored, err := c.readRegisterPage(ctx, page)
		if maps.Copy(all, entries); err != nil || len(stored) == 0 {
			return all, err
		}
	}
}

// saveRegister must come after the restrictions are carried, since no later run sees the moves that it records.
func (l *loader) saveRegister(ctx context.Context) error {
	changes := l.plannedMoves.Register
	if len(changes) == 0 || l.unmovable != nil {
		return nil
	}
	for _, entry := range changes {
		if entry != nil && !l.isDenied {
			entry.Owed = nil
		}
	}
	known, err := catalog{l.session}.Register(ctx)
	if err != nil {
		return err
	}
	unplaced := slices.DeleteFunc(slices.Sorted(maps.Keys(changes)), func(id string) bool {
		_, isKnown := known[id]
		return isKnown || changes[id] == nil
	})
	for page := 0; ; {
		entries, stored, err := l.readRegisterPage(ctx, page)
		if err != nil || len(stored) == 0 && len(unplaced) == 0 {
			return err
		}
		encoded, rest := changeRegisterPage(entries, changes, unplaced)
		if !bytes.Equal(encoded, stored) {
			saved := &picketv1.SourceHistory{Source: RegisterPageName(page), History: encoded, Expected: stored}
			_, err = patiently(ctx, l.cluster.SaveRoots, &picketv1.SaveRootsRequest{History: saved, RequestId: rand.Text()})
		}
		if err == nil {
			page, unplaced = page+1, rest
		} else if !isConflict(err) { // or else another import has changed the page, which is read again
			return err
		}
	}
}

// changeRegisterPage changes the entries that a page has, and adds unplaced ones. It returns those that don't fit.
func changeRegisterPage(entries map[string]tree.Textless, changes map[string]*tree.Textless, unplaced []string) (_ []byte, rest []string) {
	encode := func(value any) []byte {
		encoded, _ := json.Marshal(value) // these types always encode
		return encoded
	}
	rest = slices.DeleteFunc(slices.Clone(unplaced), func(id string) bool { _, isHere := entries[id]; return isHere })
	maps.DeleteFunc(entries, func(id string, _ tree.Textless) bool {
		entry, isChanged := changes[id]
		return isChanged && entry == nil
	})
	var outgrown []string
	size := len(encode(entries))
	for _, id := range slices.Sorted(maps.Keys(entries)) {
		if changes[id] == nil {
			continue
		}
		if growth := len(encode(changes[id])) - len(encode(entries[id])); growth > 0 && size+growth > fullRegisterPage {
			outgrown = append(outgrown, id)
		} else {
			entries[id], size = *changes[id], size+growth
		}
	}
	for ; size < registerPage && len(rest) > 0; rest = rest[1:] {
		id := rest[0]
		entries[id] = *changes[id]
		size += len(encode(id)) + len(encode(entries[id]))
	}
	return append([]byte(registerFormat), encode(entries)...), append(rest, outgrown...)
}
