package tree

import (
	"maps"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"larkmoor.example/picket/internal/admin/importer/extract"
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
	x.readPagesOf(ids)
	anyScan := slices.ContainsFunc(ids, func(id string) bool { return len(x.pages[id].Hashes) > 0 })
	for _, entry := range x.before {
		anyScan = anyScan || len(entry.Pages) > 0 && (!entry.Moved || entry.Sought)
	}
	if anyScan {
		x.readPagesOf(append(x.newTexts(), x.missedTexts()...))
	}
}

func (x *textlessMatcher) readPagesOf(ids []string) {
	pages := make([]extract.Scans, len(ids))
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
		return pages.Hashes[:min(len(pages.Hashes), storedPages)]
	}
	return x.before[id].Pages
}

// findConverted returns, by entry, the changed files that are made from its pages. One that tooMany have tells nothing.
func (x *textlessMatcher) findConverted(entries map[string]Textless, tooMany int) map[string][]string {
	holders, typedHolders, found := map[uint64][]string{}, map[uint64]int{}, map[string][]string{}
	for id, pages := range x.pages {
		for _, page := range pages.Hashes {
			if holders[page] = append(holders[page], id); pages.AmongTyped {
				typedHolders[page]++
			}
		}
	}
	maps.DeleteFunc(holders, func(_ uint64, ids []string) bool { return len(ids) >= tooMany })
	for from, entry := range entries {
		shared := map[string][]uint64{}
		for _, page := range entry.Pages {
			for _, id := range holders[page] {
				shared[id] = append(shared[id], page)
			}
		}
		for _, id := range slices.Sorted(maps.Keys(shared)) {
			anyRare := slices.ContainsFunc(shared[id], func(page uint64) bool { return typedHolders[page] < unrelatedFiles })
			if isMadeFromPages(x.pages[id], entry.Pages, len(shared[id]), anyRare) {
				found[from] = append(found[from], id)
			}
		}
	}
	return found
}

// isMadeFromPages reports whether a file has most of a scan's pages, or few other scanned ones. But a typed file may just
// have the same cover. So there, a few pages must both be rare and have been through OCR, and most must be either.
func isMadeFromPages(file extract.Scans, scan []uint64, shared int, anyRare bool) bool {
	if 2*shared > len(scan) {
		return !file.AmongTyped || file.HaveLayer || anyRare
	}
	inRange := len(file.Hashes)
	if len(scan) == storedPages {
		inRange, _ = slices.BinarySearch(file.Hashes, scan[storedPages-1]+1)
	}
	return 2*shared > inRange && (!file.AmongTyped || file.HaveLayer && anyRare)
}

// matchByPages finds the scans that got other bytes as they moved. The original may have been filed elsewhere too.
func (x *textlessMatcher) matchByPages(left []string) {
	for _, from := range left {
		if slices.Contains(x.converted[from], from) {
			continue
		}
		for _, to := range x.converted[from] {
			hasInherited := x.before[from].Gone && (x.isReceiver[to] || slices.Contains(x.before[from].Heirs, to))
			if !hasInherited && x.marks[to] != x.before[from].Mark && !slices.Contains(x.givers[to], from) {
				x.carry(from, to, false)
			}
		}
	}
}
