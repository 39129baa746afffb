package larkmoor

import (
	"math"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

const (
	topics           = 2000
	templates        = 1000 // boilerplate clauses, each with many near copies
	boilerplateShare = 0.02
	offTopicShare    = 0.15
)

// Never is the expiry of a document that has none.
const Never = math.MaxInt64

var (
	longExpired   = time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC).UnixMicro()
	distantExpiry = time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC).UnixMicro()
)

// Lines and Years are the values of the metadata keys "line" and "year", all equally common.
var (
	Lines = strings.Fields("motor property marine life liability")
	Years = strings.Fields("2007 2008 2009 2010 2011 2012 2013 2014 2015 2016 2017 2018 2019 2020 2021 2022 2023 2024 2025 2026")
)

// A Doc is what all editions of a document share. An edition is a number that
// chooses the text and vectors; edition 0 is the one that is loaded.
type Doc struct {
	Rule
	ID, Folder, Chunks uint32
	// Claim is the folder between the document and Folder, or NoClaim.
	Claim      uint32
	Line, Year string
	// Expires is edition 0's expiry, in microseconds since 1970.
	Expires int64

	world *World
}

// drawLength gives a mean of 13.6 chunks, with one document in 200 a long one.
func (w *World) drawLength(doc uint32) int {
	s := w.stream(forLength, uint64(doc), 0, 0)
	if s.chance(0.005) {
		return min(100+s.below(800), w.Chunks/200)
	}
	return 1 + s.below(1+s.below(42))
}

// Doc describes document number doc.
func (w *World) Doc(doc uint32) Doc {
	s := w.stream(forRules, uint64(doc), 0, 0)
	d := Doc{
		Rule: noRule, ID: doc, Folder: w.drawLeaf(&s), Claim: NoClaim, Chunks: uint32(w.drawLength(doc)),
		Line: Lines[s.below(len(Lines))], Year: Years[s.below(len(Years))], Expires: Never, world: w,
	}
	if w.Claims > 0 {
		d.Claim = w.ClaimOf(doc)
		d.Folder = w.ClaimFolders[d.Claim].Parent
	}
	if int(doc) == w.Documents-1 {
		d.Chunks = uint32(w.lastLength)
	}
	switch n := s.below(100); {
	case n == 0:
		d.Expires = longExpired
	case n < 5:
		d.Expires = distantExpiry
	}
	if s.chance(0.3) {
		d.Rule = w.drawOwnRule(&s)
	}
	return d
}

func (w *World) drawLeaf(s *stream) uint32 { return uint32(firstLeaf + w.leaves.Draw(s.float())) }

// drawOwnRule gives a document some of a handler, a project, a wall and a level.
func (w *World) drawOwnRule(s *stream) Rule {
	rule := noRule
	if s.chance(0.25) {
		rule.Viewers[1] = firstProject + Principal(s.below(projects))
	}
	if s.chance(0.15) {
		rule.Blocked = firstWall + Principal(s.below(walls))
	}
	if s.chance(0.12) {
		rule.Level = uint8(1 + s.below(3))
	}
	if rule == noRule || s.chance(0.3) {
		staff := w.byKind[Staff]
		rule.Viewers[0] = UserPrincipal(staff[s.below(len(staff))])
	}
	return rule
}

func (w *World) makeTopics() {
	s := w.stream(forCentres, 0, 0, 0)
	w.topics, w.centres, w.templates = Zipf(topics), make([]Vector, topics), make([]Vector, templates)
	for i := range w.centres {
		if !w.Uniform {
			s.around(new(Vector), 1, &w.centres[i])
		}
	}
	for i := range w.templates {
		s.around(w.drawCentre(&s), 1, &w.templates[i])
	}
}

// drawCentre picks a topic. In a uniform world every centre is zero.
func (w *World) drawCentre(s *stream) *Vector { return &w.centres[w.topics.Draw(s.float())] }

// Vector sets v to the vector of one chunk. A first chunk is never boilerplate.
func (w *World) Vector(doc uint32, edition uint64, chunk uint32, v *Vector) {
	s := w.stream(forVector, uint64(doc), edition, uint64(chunk))
	switch x := s.float(); {
	case x < boilerplateShare && chunk > 0:
		s.around(&w.templates[s.below(templates)], 0.1, v)
	case x > 1-offTopicShare:
		s.around(w.drawCentre(&s), 1, v)
	default:
		s.around(w.centreOf(doc), 1, v)
	}
}

// centreOf returns the centre of a document's own topic.
func (w *World) centreOf(doc uint32) *Vector { return &w.centres[w.topicOf(doc)] }

func (w *World) topicOf(doc uint32) int {
	s := w.stream(forTopic, uint64(doc), 0, 0)
	if w.Claims > 0 {
		return w.drawDepartmentTopic(&s, departmentOf(int(w.ClaimFolders[w.ClaimOf(doc)].Parent)))
	}
	return w.topics.Draw(s.float())
}

var words = strings.Fields(`the insurer shall indemnify policyholder against loss damage arising from flood fire theft storm
	subsidence collision excess premium renewal claim notice within days of any event excluded unless endorsed schedule limit
	liability third party vessel cargo premises contents reinstatement value adjuster report settlement reserve recovery
	counsel advises that cover applies subject to warranty condition and period in respect each occurrence`)

// MaxText is more bytes than any chunk's text has.
const MaxText = 1500

// AppendText appends the text of one chunk: about 100 bytes, or 1,000 with claims, unlike any other chunk's.
func (w *World) AppendText(dst []byte, doc uint32, edition uint64, chunk uint32) []byte {
	if w.Typed {
		return w.appendPassage(dst, doc, edition, chunk)
	}
	s := w.stream(forText, uint64(doc), edition, uint64(chunk))
	end := len(dst) + 97
	dst = strconv.AppendUint(append(dst, "Clause "...), s.next(), 36)
	if w.Claims > 0 {
		return w.vocabulary.appendProse(dst, &s)
	}
	for len(dst) < end {
		dst = append(append(dst, ' '), words[s.below(len(words))]...)
	}
	return dst
}

// Title is the title of every edition.
func (d *Doc) Title() string {
	if d.world.Typed {
		return d.world.typedTitle(d.ID)
	}
	return "File " + strconv.Itoa(int(d.ID)) + ", " + d.Line
}

// Metadata is the metadata of every edition.
func (d *Doc) Metadata() map[string]string {
	metadata := map[string]string{"line": d.Line, "year": d.Year}
	if d.Claim != NoClaim {
		d.addClaimFields(metadata)
	}
	return metadata
}

// Document returns one edition, ready to put, with the given expiry.
func (w *World) Document(d *Doc, edition uint64, expires int64) *picketv1.Document {
	out := &picketv1.Document{
		Id: DocumentID(d.ID), Title: d.Title(), Metadata: d.Metadata(),
		Chunks: make([]*picketv1.Chunk, d.Chunks), NeverExpires: expires == Never,
	}
	if expires != Never {
		out.ExpiresAt = timestamppb.New(time.UnixMicro(expires))
	}
	chunks, vectors := make([]picketv1.Chunk, d.Chunks), make([]Vector, d.Chunks)
	var text [MaxText]byte
	for i := range d.Chunks {
		w.Vector(d.ID, edition, i, &vectors[i])
		chunks[i].Text, chunks[i].Vector = string(w.AppendText(text[:0], d.ID, edition, i)), w.Widen(&vectors[i])
		out.Chunks[i] = &chunks[i]
	}
	return out
}
