package roster

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"larkmoor.example/picket/internal/ingest/age"
)

// mostExports bounds the page at about 350 KiB. It allows a changed export every five minutes.
const mostExports = 9000

// Exports has the latest date, in microseconds since 1970, of each full export of a source, by the hash of its rows.
type Exports map[uint64]int64

const exportFormat = "%x %d"

// ParseExports takes a page's items, and leaves out the exports that were replaced over 30 days ago.
func ParseExports(items []string, now time.Time) Exports {
	exports := Exports{}
	for _, item := range items {
		var rows uint64
		var at int64
		if _, err := fmt.Sscanf(item, exportFormat, &rows, &at); err == nil {
			exports[rows] = max(exports[rows], at)
		}
	}
	inOrder := exports.inOrder()
	for i := 1; i < len(inOrder) && now.Sub(time.UnixMicro(exports[inOrder[i]])) > age.Memory; i++ {
		delete(exports, inOrder[i-1])
	}
	return exports
}

// Items undoes ParseExports.
func (e Exports) Items() (items []string) {
	for _, rows := range e.inOrder()[max(0, len(e)-mostExports):] {
		items = append(items, fmt.Sprintf(exportFormat, rows, e[rows]))
	}
	return items
}

func (e Exports) inOrder() []uint64 {
	return slices.SortedFunc(maps.Keys(e), func(a, b uint64) int { return cmp.Or(cmp.Compare(e[a], e[b]), cmp.Compare(a, b)) })
}

// IsReplaced reports whether an export has a later one.
func (e Exports) IsReplaced(rows uint64) bool {
	at, isKnown := e[rows]
	return isKnown && at < slices.Max(slices.Collect(maps.Values(e)))
}

// JoinExports joins a restored cluster's page with the old cluster's. An export that the old one has replaced keeps the
// date that it had there, since what was loaded after the restore may be a copy.
func JoinExports(ours, theirs []byte, now time.Time) ([]byte, error) {
	our, ourErr := Decode(ours)
	their, theirErr := Decode(theirs)
	if err := errors.Join(ourErr, theirErr); err != nil {
		return nil, err
	}
	joined, old := ParseExports(our, now), ParseExports(their, now)
	inOrder := old.inOrder()
	for i, rows := range inOrder {
		if i < len(inOrder)-1 || joined[rows] < old[rows] {
			joined[rows] = old[rows]
		}
	}
	if items := joined.Items(); !slices.Equal(items, our) {
		return Encode(items), nil
	}
	return ours, nil
}
