package rules

import (
	"slices"

	"larkmoor.example/picket/internal/ingest/age"
)

const (
	// mostSeries bounds a note's size. An import that is still running when this many others have begun is stopped.
	mostSeries = 64
	sampleRows = 16
	// editionShare is how much of an import's sample its next edition has.
	editionShare = 0.5
)

// A Series is the editions of one export that a source imports, night after night. A source may import several
// side by side. A later edition stops an earlier one that still runs, and takes down the temporary walls that it left.
type Series struct {
	// Number is unique in a note.
	Number int `json:"number"`
	// Holds begins the names of the temporary walls of every edition.
	Holds string `json:"holds"`
	// Sample has the digests of some rows of the latest edition. A file with half of them is the next.
	Sample []uint32 `json:"sample"`
	// InSteps says that an edition may have put up temporary walls.
	InSteps bool `json:"in_steps,omitempty"`
}

// MirrorOf returns the series of the imports that have no rows but those that mirror some folders. The next import of those
// is the next edition, whatever has become of their files.
func MirrorOf(folders []string) Series {
	return Series{Holds: holdPrefix + string(age.DigestOf(folders))}
}

func rowDigest(r Rule) uint32 { return uint32(digestOf([]Rule{r})) }

func (s *Set) sample() (sample []uint32) {
	size := min(s.Len(), sampleRows)
	for i := range size {
		sample = append(sample, rowDigest(s.rules[i*s.Len()/size]))
	}
	return sample
}

// shares returns how much of each sample the set has.
func (s *Set) shares(samples [][]uint32) (shares []float64) {
	if len(samples) == 0 {
		return nil
	}
	found := map[uint32]bool{}
	for _, row := range slices.Concat(samples...) {
		found[row] = false
	}
	for r := range s.All() {
		if _, sampled := found[rowDigest(r)]; sampled {
			found[rowDigest(r)] = true
		}
	}
	for _, sample := range samples {
		shared := slices.DeleteFunc(slices.Clone(sample), func(row uint32) bool { return !found[row] })
		shares = append(shares, float64(len(shared))/float64(len(sample)))
	}
	return shares
}

// seriesOf returns the place of the series that the set is most like, or -1 if it is an edition of none.
func (n Note) seriesOf(wanted *Set) (best int) {
	var samples [][]uint32
	for _, series := range n.Series {
		samples = append(samples, series.Sample)
	}
	best, bestShare := -1, editionShare
	for i, share := range wanted.shares(samples) {
		if share >= bestShare {
			best, bestShare = i, share
		}
	}
	return best
}

// WithImport returns the note with an import as the latest edition of its series, and that series.
func (n Note) WithImport(wanted *Set, inSteps bool) (Note, Series) {
	series := Series{Number: len(n.Series), Holds: holdNameFor(wanted)}
	n.Series = slices.Clone(n.Series)
	if i := n.seriesOf(wanted); i >= 0 {
		series = n.Series[i]
		n.Series = slices.Delete(n.Series, i, i+1)
	} else if len(n.Series) >= mostSeries {
		series.Number, n.Series = n.Series[0].Number, n.Series[1:]
	}
	series.Sample, series.InSteps = wanted.sample(), series.InSteps || inSteps
	n.Series = append(n.Series, series)
	return n, series
}

// WithSync returns the note once a sync has begun, which ends all imports before it.
func (n Note) WithSync() Note {
	n.Syncs, n.Series = n.Syncs+1, nil
	return n
}
