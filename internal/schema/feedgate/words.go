package feedgate

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A record's words are in the order in which their sources took up, or dropped, the id.

const (
	// mostWords bounds a record whose loads each have a source of their own.
	mostWords = 8
	// mostBatches is how many batches a word remembers.
	mostBatches = 4
)

// WordsAfterPut returns the words for a version that the load makes. A nil Gate stands for a put that is no feed's.
func (g *Gate) WordsAfterPut(v *wire.Version, isSameText bool) []*wire.FeedWord {
	if g == nil {
		return overwrite(copyOfWords(v), nil, false)
	}
	words, own := g.with(v, wire.FeedWord_STATE_HAS)
	if own.Rows = g.Rows; isSameText {
		return words
	}
	return overwrite(words, own, g.Source != keys.DefaultSource)
}

// WordsAfterRepeat returns the words after a line that is the stored version, or nil if the record says enough already.
// An export's own date keeps earlier loads out, so only a batch must leave its date here.
func (g *Gate) WordsAfterRepeat(v *wire.Version) []*wire.FeedWord {
	own := g.wordIn(v)
	isLate := !g.Undated && (g.isBefore(own) || g.repeatsOverwritten(own))
	isNews := g.isImport() && !own.GetEnrolled()
	if has(own) && !isNews && (g.Undated || g.ExportAt != 0 || g.At <= own.At) || own != nil && !has(own) && isLate {
		return nil
	}
	words, _ := g.with(v, wire.FeedWord_STATE_HAS)
	return words
}

// WordsAfterRow is the same for a row without text that isn't outdated.
func (g *Gate) WordsAfterRow(v *wire.Version, row *wire.FeedRow, outcome Outcome) []*wire.FeedWord {
	own, state := g.wordIn(v), wire.FeedWord_STATE_LACKS
	if row.Kind == wire.FeedRow_KIND_EMPTIED {
		state = wire.FeedWord_STATE_EMPTIED
	}
	isDated := g.ExportAt != 0 && (!own.GetTentative() || g.RepeatsAt != 0) || g.At <= own.GetAt() && !own.GetTentative()
	isUnnumbered := state == wire.FeedWord_STATE_EMPTIED && (row.SourceVersion == nil || own.GetUnnumbered() && g.At < own.At)
	if own.GetState() == state && own.GetUnnumbered() == isUnnumbered && isDated && outcome != Withdrawn {
		return nil
	}
	words, own := g.with(v, state)
	if own.Unnumbered = isUnnumbered; outcome == Withdrawn {
		return overwrite(words, own, true)
	}
	return words
}

// WordsOfUnheard returns the words of an id that has had no record, and that the source's latest export lacks.
func (g *Gate) WordsOfUnheard() []*wire.FeedWord {
	return []*wire.FeedWord{{Source: g.Source, State: wire.FeedWord_STATE_LACKS, At: g.ExportedAt}}
}

// WordsAfterUndatedDrop returns the words after a feed's withdrawal that names neither source nor date. It comes after them all.
func WordsAfterUndatedDrop(v *wire.Version) []*wire.FeedWord {
	words := copyOfWords(v)
	for _, word := range words {
		if has(word) {
			word.State, word.At = wire.FeedWord_STATE_LACKS, word.At+1
		}
	}
	return words
}

// overwrite notes in the other words that their version has gone. Unless the writer takes the id, it stays their sources'.
func overwrite(words []*wire.FeedWord, own *wire.FeedWord, takes bool) []*wire.FeedWord {
	for _, word := range words {
		if word == own || !has(word) {
			continue
		}
		if word.Overwritten = true; takes {
			word.State = wire.FeedWord_STATE_REPLACED
		}
	}
	return words
}

func copyOfWords(v *wire.Version) (words []*wire.FeedWord) {
	for _, word := range v.GetFeeds() {
		words = append(words, proto.CloneOf(word))
	}
	return words
}

// with returns a copy of a record's words, and the load's own among them.
func (g *Gate) with(v *wire.Version, state wire.FeedWord_State) (words []*wire.FeedWord, own *wire.FeedWord) {
	was, at := g.wordIn(v), cmp.Or(g.RepeatsAt, g.At)
	if g.Undated && (g.Stale || g.Source == keys.DefaultSource) {
		at = 0 // the time of the request says nothing of the source's other files
	}
	own = &wire.FeedWord{
		Source: g.Source, State: state, At: max(at, was.GetAt()), Rows: was.GetRows(), Batches: was.GetBatches(), Tentative: g.RepeatsAt != 0,
	}
	own.Enrolled = has(own) && (g.isImport() || has(was) && was.Enrolled)
	if has(own) && g.ExportAt == 0 && g.Rows != 0 && !slices.Contains(own.Batches, g.Rows) {
		own.Batches = append(slices.Clone(own.Batches[max(0, len(own.Batches)+1-mostBatches):]), g.Rows)
	}
	words = copyOfWords(v)
	switch place := slices.Index(v.GetFeeds(), was); {
	case place < 0:
	case was.State == state:
		words[place] = own
		return words, own
	default:
		words = slices.Delete(words, place, place+1)
	}
	return append(words[max(0, len(words)+1-mostWords):], own), own
}

// isImport reports whether the load is an importer's, since only that hashes its rows.
func (g *Gate) isImport() bool { return g.Rows != 0 }

// HasOnlyWords reports whether an id has a record, though no document, for what feeds have said of it.
func HasOnlyWords(v *wire.Version) bool { return v.GetPlaceholder() && len(v.Feeds) > 0 }
