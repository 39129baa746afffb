package gate

import (
	"cmp"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/mirror"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/markset"
	"larkmoor.example/picket/internal/text/metadata"
)

// A Passage is a chunk that a user may see at one snapshot. It is open once its text has come, and shows nothing before.
type Passage struct {
	snap    *Snapshot
	key     content.Key
	version mirror.Version
	slot
	context []slot
	// wasUnchecked says that CheckValues has had to compare its values with retracted text.
	wasUnchecked bool
}

// A slot is a position that passed the recheck, and the place where its text is expected.
type slot struct {
	chunk uint32
	text  *Text
}

// isFilled reports whether a slot's text was sealed as the very chunk that passed the recheck.
func (p *Passage) isFilled(s slot) bool {
	return s.text.Verified() && s.text.chunk == s.chunk && s.text.label.key == p.key
}

// IsOpen reports whether the passage has its text.
func (p *Passage) IsOpen() bool { return p.isFilled(p.slot) }

// TextID stands for the chunks of the passage's version. The versions that patches make of it have the same.
func (p *Passage) TextID() uint64 {
	return xxh3.HashStringSeed(p.key.Doc, xxh3.HashSeed(nil, cmp.Or(p.version.TextSince, p.version.Number)))
}

// TitleChanged returns a revision of the version store since which the title has been shown, or withheld, as it is now.
func (p *Passage) TitleChanged() uint64 { return p.version.TitleChanged }

// Words returns what a search by words may match: the title, unless it is withheld, and the text.
func (p *Passage) Words() (title, text string) {
	if !p.IsOpen() {
		return "", ""
	}
	if !p.version.TitleWithheld {
		title = p.text.label.title
	}
	return title, p.text.body.Text
}

// shownMetadata returns what may be shown of the metadata of an open passage's document.
func (p *Passage) shownMetadata() (map[string]string, metadata.Lists) {
	label, withheld := p.text.label, p.version.WithheldValues
	shown := withheld.OutOf(label.metadata)
	if p.version.TitleWithheld {
		shown = content.MetadataWithout(label.title, shown)
	}
	return shown, withheld.OutOfLists(label.lists)
}

// Passes applies a filter to what may be shown of the metadata, so that no filter tells what is withheld. A value that is
// only in doubt is probably innocent, so its document passes no clause on that key, not even one that excludes.
// undecided says that it failed only because its values could not be compared with retracted text in time.
func (p *Passage) Passes(where metadata.Where) (passes, undecided bool) {
	if !p.IsOpen() {
		return false, false
	}
	if withheld := p.version.WithheldValues; withheld.Phrases || withheld.All {
		label, doubted := p.text.label, markset.Values{Phrases: true, All: withheld.All}
		for _, clause := range where {
			if doubted.Has(label.metadata[clause.Key]) || slices.ContainsFunc(metadata.Items(label.lists[clause.Key]), doubted.Has) {
				return false, withheld.All
			}
		}
	}
	return where.Matches(p.shownMetadata()), false
}

// Size returns about how many bytes, and how many keys of metadata, have come for the passage and its context.
func (p *Passage) Size() (bytes, keys int) {
	if p.IsOpen() {
		label, body := p.text.label, &p.text.body
		bytes, keys = label.size+body.Size(), len(label.metadata)+len(label.lists)+len(body.ChunkMetadata)
	}
	for _, s := range p.context {
		if p.isFilled(s) {
			bytes, keys = bytes+s.text.body.Size(), keys+len(s.text.body.ChunkMetadata)
		}
	}
	return bytes, keys
}

var errNotAdmitted = errors.New("a result has no text, or was not rechecked at its response's snapshot")

// Respond returns a response with a result for each passage, to which the caller adds scores and matches.
// It fails unless all of them are open, and were admitted at this snapshot.
func (s *Snapshot) Respond(passages []Passage) (*picketv1.SearchResponse, error) {
	resp := &picketv1.SearchResponse{Snapshot: s.gate.tokens.Encode(s.token), Results: make([]*picketv1.Result, len(passages))}
	results := make([]picketv1.Result, len(passages))
	for i := range passages {
		p, r := &passages[i], &results[i]
		if p.snap != s || !p.IsOpen() {
			return nil, errNotAdmitted
		}
		p.show(r)
		r.Snapshot, resp.Results[i] = resp.Snapshot, r
	}
	return resp, nil
}

// show fills a result, with as much of its context as has come.
func (p *Passage) show(r *picketv1.Result) {
	withheld := p.version.WithheldValues
	r.DocumentId, r.Version, r.Chunk = p.key.Doc, p.version.Number, p.chunk
	r.Title, r.Text = p.Words()
	r.Title = cmp.Or(r.Title, p.version.TitleInstead)
	r.Metadata, r.MetadataLists = p.shownMetadata()
	r.ChunkMetadata = withheld.OutOf(p.text.body.ChunkMetadata)
	for _, s := range p.context {
		if p.isFilled(s) {
			own := withheld.OutOf(s.text.body.ChunkMetadata)
			r.Context = append(r.Context, &picketv1.ContextChunk{Chunk: s.chunk, Text: s.text.body.Text, Metadata: own})
		}
	}
}
