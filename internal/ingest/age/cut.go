package age

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"maps"
	"slices"
	"time"
)

// A replaced file that has been cut short has a digest of its own. So a History also keeps digests of its beginnings.

const (
	// exactRows is how many rows at each end of a file have a digest each. Between those, they thin out.
	exactRows = 16
	// historyBytes is the room that outlines share with the digests of replaced files. It holds a month of hourly files.
	historyBytes = 768 << 10
	// These are about what JSON takes for a replaced file, and for an outline without its prefixes.
	replacedBytes, outlineBytes = 30, 50
	prefixSize                  = 4
)

// An Outline has digests of some beginnings of a file. Its JSON is a stored format.
type Outline struct {
	Rows int `json:"rows"`
	// Prefixes has a digest for each of the file's checkpoints, in their order.
	Prefixes []byte `json:"prefixes"`
}

// checkpoints returns the lengths, in rows and in order, of the beginnings that an Outline has.
func checkpoints(rows int) (lengths []int) {
	for n := 1; n <= rows/2; n++ {
		lengths = append(lengths, n, rows-n)
		if n >= exactRows {
			n += n / 4
		}
	}
	slices.Sort(lengths)
	return slices.Compact(lengths)
}

func (f File) outline() Outline {
	o := Outline{Rows: len(f.Prefixes)}
	for _, length := range checkpoints(o.Rows) {
		o.Prefixes = binary.BigEndian.AppendUint32(o.Prefixes, f.Prefixes[length-1])
	}
	return o
}

// beginsWith reports whether the outline's file has some rows, and then more. Where they end between two
// checkpoints, only those up to the first can be compared, and that is enough if their file lacks its end.
func (o Outline) beginsWith(prefixes []uint32, lacksEnd bool) bool {
	lengths := checkpoints(o.Rows)
	i, exact := slices.BinarySearch(lengths, len(prefixes))
	if !exact {
		i--
	}
	if i < 0 || len(prefixes) >= o.Rows || !exact && !lacksEnd || len(o.Prefixes) != prefixSize*len(lengths) {
		return false
	}
	return binary.BigEndian.Uint32(o.Prefixes[i*prefixSize:]) == prefixes[lengths[i]-1]
}

// whyCut is empty unless a file is the beginning of one that was replaced.
func (h History) whyCut(file File, load Load, now time.Time) string {
	if load.Complete {
		return ""
	}
	for _, digest := range slices.Sorted(maps.Keys(h.Outlines)) {
		outline, replaced := h.Outlines[digest], h.Replaced[digest]
		if !isRemembered(replaced, now) {
			continue
		}
		if outline.beginsWith(file.Prefixes, load.LacksEnd) ||
			file.EndsMidRow && outline.beginsWith(file.Prefixes[:len(file.Prefixes)-1], load.LacksEnd) {
			return "it seems to be the beginning of a file that was replaced at " + Show(time.Unix(replaced, 0))
		}
	}
	if load.LacksEnd && isRemembered(h.OutlinesForgotten, now) {
		return "it lacks the last file's end, and its source has loaded too many files in 30 days to tell it from the beginning of one"
	}
	return ""
}

func (l Load) outlines() map[Digest]Outline {
	outlines := map[Digest]Outline{}
	for _, file := range l.Files {
		if len(file.Prefixes) > 1 {
			outlines[file.Digest] = file.outline()
		}
	}
	return outlines
}

// keepOutlines adds those of some histories to h's own, and keeps the current files' and the latest replaced ones'.
func (h *History) keepOutlines(now time.Time, earlier []History) {
	all := map[Digest]Outline{}
	for _, e := range earlier {
		maps.Copy(all, e.Outlines)
		h.OutlinesForgotten = max(h.OutlinesForgotten, e.OutlinesForgotten)
	}
	maps.Copy(all, h.Outlines)
	lastUsed := func(digest Digest) int64 {
		if slices.Contains(h.Current, digest) {
			return now.Unix() + 1
		}
		return h.Replaced[digest]
	}
	latestFirst := slices.SortedFunc(maps.Keys(all), func(a, b Digest) int {
		return cmp.Or(cmp.Compare(lastUsed(b), lastUsed(a)), cmp.Compare(a, b))
	})
	room := historyBytes - replacedBytes*len(h.Replaced)
	for _, digest := range latestFirst {
		room -= outlineBytes + base64.StdEncoding.EncodedLen(len(all[digest].Prefixes))
		if room < 0 || lastUsed(digest) == 0 {
			h.OutlinesForgotten = max(h.OutlinesForgotten, lastUsed(digest))
			delete(all, digest)
		}
	}
	h.Outlines = all
}
