package search

import (
	"slices"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/gate"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/schema/wire"
)

// A page is a search of its own, with its own fence, for the best chunks that no earlier page has returned.
//
// So its token lists what they returned. A last score would be shorter, but the search is approximate: a chunk that
// one page missed would lie above that score for ever. The token grants nothing, and no gateway keeps any state.
type page struct {
	*wire.Page
	// subject is what all the pages of a search have in common. A token opens only with it.
	subject []byte
	// shown has the chunks of earlier pages, and counts says how many each text had.
	shown  map[chunkID]bool
	counts map[uint64]int
}

// A chunkID is a position in some text.
type chunkID struct {
	text     uint64
	position uint32
}

func idOf(c *fanout.Candidate) chunkID { return chunkID{c.ID, c.Chunk} }

func (p *page) hasShown(c *fanout.Candidate, passage *gate.Passage) bool {
	return p.shown[chunkID{passage.TextID(), c.Chunk}]
}

func openPage(tokens token.Codec, req *picketv1.SearchRequest) (p page, err error) {
	p.Page = &wire.Page{}
	if p.subject, err = subjectOf(req); err != nil || req.PageToken == "" {
		return p, err
	}
	message, ok := tokens.Open(req.PageToken, p.subject)
	if !ok || p.UnmarshalVT(message) != nil || len(p.Texts) != len(p.Chunks) {
		return p, refusal.New(connect.CodeInvalidArgument, refusal.BadToken,
			"page_token is damaged or belongs to another search: "+
				"send the user, the query, its mode, the filters and max_per_document as for the first page")
	}
	if p.TooDeep {
		return p, refusal.Invalid("the pages of one search end once they have had %d results: narrow it with a filter",
			validate.MaxPaged)
	}
	p.shown, p.counts = make(map[chunkID]bool, len(p.Contents)), map[uint64]int{}
	for i, text := range p.Texts {
		p.shown[chunkID{text, p.Chunks[i]}] = true
		p.counts[text]++
	}
	return p, nil
}

// subjectOf encodes all of a request but the fields that may differ from page to page.
func subjectOf(req *picketv1.SearchRequest) ([]byte, error) {
	common := proto.CloneOf(req)
	common.PageToken, common.Limit, common.Context = "", 0, 0
	common.Count, common.Facets, common.Profile = false, nil, false
	common.Plain = false // as in the tokens of release 0.3.1
	common.AtLeast, common.WaitForIndex, common.RequireComplete = nil, false, false
	return proto.MarshalOptions{Deterministic: true}.Marshal(common)
}

// nextToken returns the token of the page after this one, whose results are a verdict's winners. It has the corrections
// of the first page that made any, whichever of their words this one could use.
func (p *page) nextToken(tokens token.Codec, v *verdict, corrections []*picketv1.Correction) string {
	next := &wire.Page{TooDeep: len(p.Contents)+len(v.winners) >= validate.MaxPaged}
	if !next.TooDeep {
		next.Contents, next.Chunks, next.Texts = slices.Clip(p.Contents), slices.Clip(p.Chunks), slices.Clip(p.Texts)
		for i, c := range v.winners {
			next.Texts = append(next.Texts, v.passages[i].TextID())
			next.Contents, next.Chunks = append(next.Contents, c.ID), append(next.Chunks, c.Chunk)
		}
	}
	if next.Corrections = p.Corrections; len(p.Corrections) == 0 {
		for _, c := range corrections {
			next.Corrections = append(next.Corrections, c.Typed+" "+strings.Join(c.Words, " "))
		}
	}
	message, _ := next.MarshalVT() // encoding fails only on a short buffer
	return tokens.Seal(message, p.subject)
}

// corrections returns those of the earlier pages.
func (p *page) corrections() (made []*picketv1.Correction) {
	for _, text := range p.GetCorrections() {
		typed, words, _ := strings.Cut(text, " ")
		made = append(made, &picketv1.Correction{Typed: typed, Words: strings.Fields(words)})
	}
	return made
}

// shownOf counts a document's results on earlier pages, given its content id and any of its passages.
func (p *page) shownOf(id uint64, passage *gate.Passage) int {
	return p.counts[id] + p.counts[passage.TextID()]
}
