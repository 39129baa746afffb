package tree

import (
	"maps"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"larkmoor.example/picket/internal/admin/importer/source"
)

// OCR gives a scan other bytes, and often another name. The pictures of its pages stay.

// storedPages is how many hashes an entry keeps. They are the lowest, so that any two files sample the same pages.
const storedPages = 8

// readPages fills in pages for the files without text that have changed, and for the arrivals if any scan is known.
func (x *textlessMatcher) readPages() {
	var ids []string
	for id := range x.marks {
		if x.Has(id) && x.hasChanged(id) {
			ids = append(ids, id)
		}
	}
	for _, entry := range x.before {
		if len(entry.Pages) > 0 && !entry.Moved {
			ids = append(ids, x.newTexts()...)
			break
		}
	}
	pages := make([][]uint64, len(ids))
	var readers errgroup.Group
	readers.SetLimit(min(runtime.GOMAXPROCS(0), 8))
	for i, id := range ids {
		readers.Go(func() error { pages[i] = source.ScannedPages(x.files[id].path); return nil })
	}
	_ = readers.Wait() // none fails
	for i, id := range ids {
		x.pages[id] = pages[i]
	}
}

// pagesToStore returns the Pages of a file's entry.
func (x *textlessMatcher) pagesToStore(id string) []uint64 {
	if pages, hasChanged := x.pages[id]; hasChanged {
		return pages[:min(len(pages), storedPages)]
	}
	return x.before[id].Pages
}

// findConverted returns, by entry, the changed files that have most of its pages, or little else. One cover sheet is not enough.
func (x *textlessMatcher) findConverted() map[string][]string {
	holders, found := map[uint64][]string{}, map[string][]string{}
	for id, pages := range x.pages {
		for _, page := range pages {
			holders[page] = append(holders[page], id)
		}
	}
	for from, entry := range x.before {
		shared := map[string]int{}
		for _, page := range entry.Pages {
			for _, id := range holders[page] {
				shared[id]++
			}
		}
		for _, id := range slices.Sorted(maps.Keys(shared)) {
			inRange := len(x.pages[id])
			if len(entry.Pages) == storedPages {
				inRange, _ = slices.BinarySearch(x.pages[id], entry.Pages[storedPages-1]+1)
			}
			if 2*shared[id] > min(len(entry.Pages), inRange) {
				found[from] = append(found[from], id)
			}
		}
	}
	return found
}

// matchByPages finds the scans that got other bytes as they moved. The original may have been filed elsewhere too.
func (x *textlessMatcher) matchByPages(left []string) {
	for _, from := range left {
		if slices.Contains(x.converted[from], from) {
			continue
		}
		for _, to := range x.converted[from] {
			if x.marks[to] != x.before[from].Mark && !slices.Contains(x.givers[to], from) {
				x.carry(from, to, false)
			}
		}
	}
}
