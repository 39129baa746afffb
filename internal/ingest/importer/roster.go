package importer

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strconv"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/roster"
	"larkmoor.example/picket/internal/schema/keys"
)

// Records can't be listed by their feeds. So each source has a roster of its ids, in numbered pages beside its history.
// An id enters before its document is put, and leaves with the sync after the one that has dropped it. So neither an
// interrupted run nor one beside another loses sight of any.

// rosterPage is the size of the ids at which a page takes no more.
const rosterPage = 128 << 10

// readRosterPage returns no bytes for a page that has never been written.
func (s *session) readRosterPage(ctx context.Context, page string) (ids []string, stored []byte, err error) {
	name := keys.RosterPage(s.sourceName(), page)
	resp, err := patiently(ctx, s.cluster.ListRoots, &picketv1.ListRootsRequest{Source: name})
	if err != nil {
		return nil, nil, err
	}
	if ids, err = roster.Decode(resp.GetHistory()); err != nil {
		return nil, nil, fmt.Errorf("the source %q: %w", name, err)
	}
	return ids, resp.GetHistory(), nil
}

// changeRosterPage calls change again if another load has written the page meanwhile.
func (s *session) changeRosterPage(ctx context.Context, page string, change func(ids []string) []string) error {
	var refused []byte
	for attempt := 0; ; attempt++ {
		ids, stored, err := s.readRosterPage(ctx, page)
		if err != nil {
			return err
		} else if attempt > 0 && bytes.Equal(stored, refused) {
			return fmt.Errorf("the gateway withholds the roster of the source %q; is it of an earlier release?", s.sourceName())
		}
		refused = stored
		next := change(slices.Clone(ids))
		if slices.Equal(next, ids) {
			return nil
		}
		_, err = patiently(ctx, s.cluster.SaveRoots, &picketv1.SaveRootsRequest{RequestId: rand.Text(), History: &picketv1.SourceHistory{
			Source: keys.RosterPage(s.sourceName(), page), History: roster.Encode(next), Expected: stored,
		}})
		if s.noteWrite(err); !isConflict(err) {
			return err
		}
	}
}

// readRoster returns each page's ids. An id may be in several.
func (s *session) readRoster(ctx context.Context) (pages [][]string, _ error) {
	for {
		ids, stored, err := s.readRosterPage(ctx, strconv.Itoa(len(pages)))
		if len(stored) == 0 {
			return pages, err
		}
		pages = append(pages, ids)
	}
}

// enrol adds ids from the last page on, so its cost follows their number and not the roster's size.
func (s *session) enrol(ctx context.Context, ids []string) (err error) {
	if len(ids) == 0 {
		return nil
	}
	isPast := func(page int) bool {
		_, stored, failure := s.readRosterPage(ctx, strconv.Itoa(page))
		err = errors.Join(err, failure)
		return len(stored) == 0
	}
	bound := 1
	for !isPast(bound) {
		bound *= 2
	}
	for page := max(0, sort.Search(bound, isPast)-1); len(ids) > 0 && err == nil; page++ {
		taken := 0
		err = s.changeRosterPage(ctx, strconv.Itoa(page), func(had []string) []string {
			size := 0
			for _, id := range had {
				size += len(id)
			}
			for taken = 0; taken < len(ids) && size < rosterPage; taken++ {
				size += len(ids[taken])
			}
			return append(had, ids[:taken]...)
		})
		ids = ids[taken:]
	}
	return err
}

// strikeOff takes each id out once, from a page that had it when that was read. So an import that has enrolled the id
// again keeps its entry.
func (s *session) strikeOff(ctx context.Context, pages [][]string, gone []string) error {
	isDue := map[string]bool{}
	for _, id := range gone {
		isDue[id] = true
	}
	for page, ids := range pages {
		isHere := map[string]bool{}
		for _, id := range ids {
			if isDue[id] {
				isHere[id], isDue[id] = true, false
			}
		}
		if len(isHere) == 0 {
			continue
		}
		err := s.changeRosterPage(ctx, strconv.Itoa(page), func(ids []string) []string {
			isLeft := maps.Clone(isHere)
			return slices.DeleteFunc(ids, func(id string) bool {
				defer delete(isLeft, id)
				return isLeft[id]
			})
		})
		if err != nil {
			return err
		}
	}
	return nil
}
