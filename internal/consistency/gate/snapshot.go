package gate

import (
	"larkmoor.example/picket/internal/consistency/access"
	"larkmoor.example/picket/internal/consistency/mirror"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/keys"
)

// A Snapshot is a fenced state of both stores, as one user sees it. Once the function given to [Read.At] has returned,
// only Token, CompareAll, CheckValues and Respond may be called.
type Snapshot struct {
	gate  *Gate
	state *mirror.Snapshot
	token token.Token

	// compared is the read's.
	compared *comparisons
}

// Token names the snapshot.
func (s *Snapshot) Token() token.Token { return s.token }

// Admit is the recheck. It returns a chunk's passage if the user may see that. text is where the chunk's text is, or will
// be once it has been fetched. It is nil for a chunk that is only counted, such as one of a sample.
func (s *Snapshot) Admit(key content.Key, chunk uint32, text *Text) (Passage, bool) {
	version, ok := s.state.Recheck(key.Doc, access.Chunk{Content: key.ID, Position: chunk})
	if !ok {
		return Passage{}, false
	}
	return Passage{snap: s, key: key, version: version, slot: slot{chunk, text}}, true
}

// Chunks returns how many positions the passage's content has, retracted ones included.
func (p *Passage) Chunks() uint32 { return p.version.Chunks }

// Sibling is Admit for another chunk of the same content, at the passage's snapshot. Permissions are the same for all of a
// document's chunks, so it needs only the version, and may be called after [Read.At] has returned.
func (p *Passage) Sibling(chunk uint32, text *Text) (Passage, bool) {
	if !p.version.Holds(access.Chunk{Content: p.key.ID, Position: chunk}, p.snap.token.Time) {
		return Passage{}, false
	}
	sibling := *p
	sibling.slot, sibling.context = slot{chunk, text}, nil
	return sibling, true
}

// AdmitContext adds another chunk of the same content to a passage's context, if that passes the recheck too.
// Only then does it call text.
func (p *Passage) AdmitContext(chunk uint32, text func() *Text) {
	if _, ok := p.Sibling(chunk, nil); ok {
		p.context = append(p.context, slot{chunk, text()})
	}
}

// The other methods steer a search, and allow nothing.

// AllowsSome reports whether the user may see any chunk of the content.
func (s *Snapshot) AllowsSome(key content.Key) bool {
	latest, ok := s.state.Latest(key.Doc)
	return ok && latest.Content == key.ID
}

// Patched returns a document's latest content, if the user may see that, a patch made it, and it is not the given one.
func (s *Snapshot) Patched(key content.Key) (_ content.Key, ok bool) {
	latest, ok := s.state.Latest(key.Doc)
	return content.Key{Doc: key.Doc, ID: latest.Content}, ok && latest.TextSince != 0 && latest.Content != key.ID
}

// FirstChunk returns the latest content of a document that the user may see, and its first chunk that is not retracted.
func (s *Snapshot) FirstChunk(doc string) (content.Key, uint32) {
	latest, _ := s.state.Latest(doc)
	return content.Key{Doc: doc, ID: latest.Content}, latest.FirstUnretracted().Position
}

// Hints is [mirror.Snapshot.Hints].
func (s *Snapshot) Hints() mirror.Hints { return s.state.Hints() }

// Warm is [mirror.Snapshot.Warm].
func (s *Snapshot) Warm(n int, doc func(i int) string) { s.state.Warm(n, doc) }

// IsBelow is [mirror.Snapshot.IsBelow].
func (s *Snapshot) IsBelow(doc string, folders map[string]bool) bool {
	return s.state.IsBelow(doc, folders)
}

// LiesIn is [mirror.Snapshot.LiesIn].
func (s *Snapshot) LiesIn(doc string, folders map[string]bool) bool {
	return s.state.LiesIn(doc, folders)
}

// IsOccupied is [mirror.Snapshot.IsOccupied].
func (s *Snapshot) IsOccupied(folder string) bool { return s.state.IsOccupied(folder) }

// RelabelledUntil is [mirror.Snapshot.RelabelledUntil].
func (s *Snapshot) RelabelledUntil(oldest uint64, indexed func(keys.Bucket) uint64, isWanted func(doc string, revision uint64) bool) uint64 {
	return s.state.RelabelledUntil(oldest, indexed, isWanted)
}
