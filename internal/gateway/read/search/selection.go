package search

import (
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/gate"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/metadata"
)

// A selection says which of the chunks that a user may see a search wants. Shards apply it so that answers are full
// and fast, and the gateway applies it again: where to sealed metadata, and the rest at the snapshot.
//
// It can only take results away. Neither they nor its errors depend on anything that the user may not see.
type selection struct {
	where metadata.Where
	// These are as in wire.Selection, and only grow.
	exempt   []uint64
	withheld []*wire.WithheldLabel
	// If either has members, a document must be among the documents or below one of the folders.
	folders, documents map[string]bool
	// maxPerDocument is 0 for any number.
	maxPerDocument int
	page           page
	// recency is nil unless older documents score less.
	recency *wire.Recency
}

func parseSelection(tokens token.Codec, req *picketv1.SearchRequest) (s selection, err error) {
	if s.where, err = metadata.Parse(req.Filter, req.Where); err != nil {
		return s, refusal.Invalid("%v", err)
	}
	if req.Within != nil {
		s.folders, s.documents = setOf(req.Within.Folders, "folder:"), setOf(req.Within.Documents, "")
	}
	s.maxPerDocument = int(req.MaxPerDocument)
	s.page, err = openPage(tokens, req)
	return s, err
}

// setOf returns a set of names, each without the prefix if it has it.
func setOf(names []string, prefix string) map[string]bool {
	set := make(map[string]bool, len(names))
	for _, name := range names {
		set[strings.TrimPrefix(name, prefix)] = true
	}
	return set
}

// forShards returns nil if the search wants everything.
func (s *selection) forShards() *wire.Selection {
	if len(s.where)+len(s.folders)+len(s.documents)+s.maxPerDocument+len(s.page.Contents)+len(s.withheld) == 0 && s.recency == nil {
		return nil
	}
	sent := &wire.Selection{
		Where: s.where.Wire(), Exempt: s.exempt, Withheld: s.withheld, MaxPerDocument: uint32(s.maxPerDocument),
		ShownContents: s.page.Contents, ShownChunks: s.page.Chunks, Recency: s.recency,
	}
	for folder := range s.folders {
		sent.Folders = append(sent.Folders, []byte(folder))
	}
	for doc := range s.documents {
		sent.Documents = append(sent.Documents, []byte(doc))
	}
	return sent
}

func (s *selection) isWithin(snap *gate.Snapshot, doc string) bool {
	return len(s.folders)+len(s.documents) == 0 || s.documents[doc] || snap.IsBelow(doc, s.folders)
}

// A quota counts one page's winners against maxPerDocument. The zero quota has room for any number.
type quota struct {
	most  int
	page  *page
	taken map[uint64]int // by content id
}

func (s *selection) newQuota() quota {
	if s.maxPerDocument == 0 {
		return quota{}
	}
	return quota{most: s.maxPerDocument, page: &s.page, taken: map[uint64]int{}}
}

// take reports whether a candidate's document has room for it, and if so counts it.
func (q quota) take(c *fanout.Candidate, passage *gate.Passage) bool {
	if q.most == 0 {
		return true
	}
	q.taken[c.ID]++
	return q.page.shownOf(c.ID, passage)+q.taken[c.ID] <= q.most
}

// wasFilled reports whether earlier pages have left a candidate's document no room.
func (q quota) wasFilled(c *fanout.Candidate, passage *gate.Passage) bool {
	return q.most > 0 && q.page.shownOf(c.ID, passage) >= q.most
}
