package fanout

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/metadata"
)

// maxListed bounds the documents asked of one shard.
const maxListed = 40_000

// fieldListing is a field number of wire.ShardSearchResponse.
const fieldListing = 60

// A Listing gathers the documents that match one query, to be counted or sorted. Like a Search it knows nothing of
// permissions. The gateway rechecks what is listed, says which lists are not enough, and calls Relist.
// Of the Search's own methods, Rank and TopUp don't apply.
type Listing struct {
	*Search
	// Values has each value of a facet that any list has named, once, after NumberValues.
	Values []FacetValue

	lists   []List
	numbers map[FacetValue]uint32 // places in Values
}

// A FacetValue is a shard's word for a value of one of the request's facets.
type FacetValue struct {
	Facet int
	metadata.Value
}

// A List is one shard's latest.
type List struct {
	Documents []Listed
	// More says that the shard may have other documents. TooManyTexts is as in wire.Listing.
	More, TooManyTexts bool

	source  *source
	encoded *wire.Listing
	asked   int
	// isNumbered says that the values of encoded are places in Listing.Values.
	isNumbered bool
}

// A Listed document has a chunk that matches, says its shard. It proves nothing until it is rechecked.
type Listed struct {
	content.Key
	Chunk uint32

	at        uint32 // in the list
	list      *List
	candidate *Candidate
	dropped   bool
	// listedAs is the content that the shard named, once Follow has replaced that.
	listedAs *uint64
}

// List asks each shard for somewhat more than its share of the query's limit. The query must have a Listing.
func (x *Index) List(ctx context.Context, layout *Layout, query *wire.ShardSearchRequest, need token.Pair) *Listing {
	l := &Listing{Search: x.newSearch(ctx, layout.shards, query, need), numbers: map[FacetValue]uint32{}}
	l.lists = make([]List, len(l.sources))
	share := int(query.Limit) / max(1, len(l.lists))
	asked := share + share/8 + 8
	if query.Listing.Spelling != "" { // any one chunk will do, and a second may take long to find
		asked = 1
	}
	for i := range l.lists {
		l.lists[i] = List{source: &l.sources[i], asked: asked}
		l.lists[i].Repeat()
	}
	l.Relist(ctx)
	return l
}

// Lists yields each shard's list. That of a shard which has not answered is empty.
func (l *Listing) Lists() iter.Seq[*List] {
	return func(yield func(*List) bool) {
		for i := range l.lists {
			if !yield(&l.lists[i]) {
				return
			}
		}
	}
}

// Size counts the documents of all the lists.
func (l *Listing) Size() (documents int) {
	for list := range l.Lists() {
		documents += len(list.Documents)
	}
	return documents
}

// Repeat has Relist ask for the list again. Until it has, the listing is not Complete.
func (list *List) Repeat() { list.source.ceiling = unbounded }

// Extend is Repeat for a longer list, if the shard may have more.
func (list *List) Extend() {
	if list.More {
		list.asked = max(list.asked, min(maxListed, 4*len(list.Documents)))
		list.Repeat()
	}
}

func (list *List) isWanted() bool { return list.source.ceiling == unbounded && list.source.mayAsk() }

// WantsRelist reports whether Relist would ask any shard.
func (l *Listing) WantsRelist() bool {
	return slices.ContainsFunc(l.lists, func(list List) bool { return list.isWanted() })
}

// Relist goes back to the shards whose lists are not enough, and reports whether there were any.
func (l *Listing) Relist(ctx context.Context) bool {
	var calls []call
	var asked []*List
	for list := range l.Lists() {
		if list.isWanted() {
			calls, asked = append(calls, l.callFor(list)), append(asked, list)
		}
	}
	if len(calls) == 0 {
		return false
	}
	l.index.gather(ctx, l.caller, calls)
	for i, list := range asked {
		list.source.err = calls[i].err
	}
	return true
}

func (l *Listing) callFor(list *List) call {
	req := l.request(list.asked, 0, NoMinScore)
	req.Listing = l.query.Listing
	list.source.tell(req)
	c := l.call(list.source, l.encode(req), list.asked, NoMinScore)
	acceptProgress := c.accept
	c.urgent = list.encoded != nil
	c.accept = func(replica int, resp []byte) error {
		encoded := parseListing(resp, req.Listing)
		if encoded == nil {
			return errMalformed
		}
		before := list.source.progress
		err := acceptProgress(replica, resp)
		if list.source.progress != before {
			list.take(encoded)
		}
		return err
	}
	return c
}

// parseListing returns nil unless a reply has a listing of the shape that was asked for.
func parseListing(resp []byte, req *wire.ListingRequest) *wire.Listing {
	f := fields{rest: resp}
	for f.next() && f.number != fieldListing {
		continue
	}
	e := &wire.Listing{}
	if f.number != fieldListing || e.UnmarshalVT(f.bytes) != nil {
		return nil
	}
	n, distinct := len(e.Contents), len(e.DistinctValues)/wire.DistinctValueWords
	sound := n <= maxListed && len(e.Chunks) == n && len(e.Flags) == n && areEnds(e.NameEnds, n, len(e.Names)) &&
		(n > 0 || !e.More && !e.TooManyTexts) && (req.Order == nil || len(e.SortKeys) == n) &&
		(areEnds(e.ValueEnds, n, len(e.Values)) || len(e.ValueEnds) == 0 && (e.More || e.TooManyTexts || len(req.Facets) == 0)) &&
		!slices.ContainsFunc(e.Values, func(place uint32) bool { return int(place) >= distinct })
	for i := range distinct {
		sound = sound && e.DistinctValues[i*wire.DistinctValueWords] < uint64(len(req.Facets))
	}
	if !sound {
		return nil
	}
	return e
}

// areEnds reports whether some offsets can be the ends of n parts of something of a size.
func areEnds(ends []uint32, n, size int) bool {
	return len(ends) == n && slices.IsSorted(ends) && (n == 0 || int(ends[n-1]) <= size)
}

// take replaces the list.
func (list *List) take(e *wire.Listing) {
	list.encoded, list.More, list.TooManyTexts, list.isNumbered = e, e.More, e.TooManyTexts, false
	list.Documents = make([]Listed, len(e.Contents))
	start := uint32(0)
	for i, end := range e.NameEnds {
		key := content.Key{Doc: e.Names[start:end], ID: e.Contents[i]}
		list.Documents[i], start = Listed{Key: key, Chunk: e.Chunks[i], at: uint32(i), list: list}, end
	}
}

// distinctValueBytes is about how much memory a gateway needs to number, count and rank one value of a facet.
const distinctValueBytes = 256

// NumberValues must precede Listed.Values whenever lists have come. It first asks charge for the memory that they will need.
func (l *Listing) NumberValues(charge func(bytes int) error) error {
	for list := range l.Lists() {
		if e := list.encoded; e != nil && !list.isNumbered {
			if err := charge(len(e.DistinctValues)/wire.DistinctValueWords*distinctValueBytes + 4*len(e.Values)); err != nil {
				return err
			}
			l.number(e)
			list.isNumbered = true
		}
	}
	return nil
}

// number numbers a list's values as the other lists do.
func (l *Listing) number(e *wire.Listing) {
	numbers := make([]uint32, len(e.DistinctValues)/wire.DistinctValueWords)
	for i := range numbers {
		words := e.DistinctValues[i*wire.DistinctValueWords:]
		v := FacetValue{int(words[0]), metadata.Value{Hi: words[1], Lo: words[2], Spelling: words[3]}}
		number, known := l.numbers[v]
		if !known {
			number = uint32(len(l.Values))
			l.numbers[v], l.Values = number, append(l.Values, v)
		}
		numbers[i] = number
	}
	for i, place := range e.Values {
		e.Values[i] = numbers[place]
	}
}

// Values returns the document's places in Listing.Values. A list with More has none.
func (d *Listed) Values() []uint32 {
	switch e := d.list.encoded; {
	case len(e.ValueEnds) == 0:
		return nil
	case d.at == 0:
		return e.Values[:e.ValueEnds[0]]
	default:
		return e.Values[e.ValueEnds[d.at-1]:e.ValueEnds[d.at]]
	}
}

// SortKey returns the place that the shard gives the document, in a listing that has an order.
func (d *Listed) SortKey() metadata.SortKey { return d.list.encoded.SortKeys[d.at] }

// IsPlacedByValue reports whether it has that place by some value of its metadata.
func (d *Listed) IsPlacedByValue() bool {
	return int(d.at) < len(d.list.encoded.SortKeys) && len(d.SortKey()) > 0
}

// Reflects returns the revision of the version store that the document's shard had taken in.
func (d *Listed) Reflects() uint64 { return d.list.source.progress.GetVersions() }

// Heeds reports whether the shard has matched the document without what a label withholds. The label may be nil.
func (d *Listed) Heeds(label *wire.WithheldLabel) bool {
	return d.list.source.heeds(label)
}

// WithoutValues reports whether the shard may lack some of the document's metadata.
func (d *Listed) WithoutValues() bool {
	return d.list.encoded.Flags[d.at]&wire.ListedWithoutValues != 0
}

// Candidate returns the matching chunk, for Open. It is the same each time.
func (d *Listed) Candidate() *Candidate {
	if d.candidate == nil {
		d.candidate = &Candidate{document: &document{Key: d.Key, source: d.list.source}, Chunk: d.Chunk}
	}
	return d.candidate
}

// Dropped reports whether the document has been set aside.
func (d *Listed) Dropped() bool { return d.dropped }

// Drop sets the document aside, and has its shard skip it from now on.
func (d *Listed) Drop() {
	d.dropped = true
	d.list.source.mistakes().addContent(d.ID)
	if d.IsFollowed() {
		d.list.source.mistakes().addContent(*d.listedAs)
	}
}

// Follow puts later content of the document in the place of what was listed.
func (d *Listed) Follow(id uint64) {
	d.listedAs, d.ID, d.candidate = cmp.Or(d.listedAs, new(d.ID)), id, nil
}

// IsFollowed reports whether the shard's word on the document, its place and its values is about earlier content.
func (d *Listed) IsFollowed() bool { return d.listedAs != nil }

// MatchWithout sets the document aside, and has Relist ask whether it matches without some chunks, and without what
// a label withholds, unless that is nil.
func (d *Listed) MatchWithout(chunks []uint32, label *wire.WithheldLabel) {
	d.list.source.mistakes().addParts(d.ID, chunks, label)
	d.dropped = true
	d.list.Repeat()
}

// addParts notes that some chunks of a content are retracted, and what is withheld of its label, unless that is nil.
func (s *skip) addParts(id uint64, chunks []uint32, label *wire.WithheldLabel) {
	for _, chunk := range chunks {
		s.addChunk(id, chunk)
	}
	if label != nil {
		s.addWithheld(label)
	}
}
