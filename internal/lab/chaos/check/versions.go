package check

import (
	"math"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/chaos/history"
)

// version is what one put saved.
type version struct {
	number uint64
	*picketv1.Document
	lengths []float64 // of the chunks' vectors
}

// cosine is the exact score of a chunk for a query of the given length.
func (v *version) cosine(chunk int, query []float32, length float64) float64 {
	return dot(v.Chunks[chunk].GetVector(), query) / (v.lengths[chunk] * length)
}

func dot(a, b []float32) (sum float64) {
	for i, x := range a {
		sum += float64(x) * float64(b[i])
	}
	return sum
}

func length(vector []float32) float64 { return math.Sqrt(dot(vector, vector)) }

// state is a document between two writes. It never changes once it is in a timeline.
type state struct {
	version         *version
	retracted       bool
	retractedChunks []uint32
	expires         history.Time // 0: never
	source          *uint64
	// written is the revision of the last put or retraction.
	written uint64
	// retractedAt is the revision of the last retraction, from this version or an earlier one.
	retractedAt uint64
}

func (s *state) withdrawn(chunk int) bool {
	return s.retracted || slices.Contains(s.retractedChunks, uint32(chunk))
}

// hasText reports whether any chunk is not retracted.
func (s *state) hasText() bool {
	for chunk := range s.version.Chunks {
		if !s.withdrawn(chunk) {
			return true
		}
	}
	return false
}

func (s *state) expired(at history.Time) bool { return s.expires != 0 && at >= s.expires }

func (s *state) number() uint64 {
	if s == nil {
		return 0
	}
	return s.version.number
}

// skips reports whether a put of d is passed over for its source version.
func (s *state) skips(d *picketv1.Document) bool {
	return s != nil && s.source != nil && d.SourceVersion != nil && d.GetSourceVersion() <= *s.source
}

type document struct {
	object *object
	states timeline[*state]
}

// versions is the model of the version store.
type versions struct {
	byID map[string]*document
	all  []*document
	// jumped says that the store may have lost numbers, so that a first version may have any.
	jumped bool
}

func (m *versions) at(id string, revision uint64) *state {
	if d := m.byID[id]; d != nil {
		return d.states.at(revision)
	}
	return nil
}

// refusals returns the codes with which the state at revision may refuse a write.
// BasedOn holds the request's decoded based_on, if it has one.
func (m *versions) refusals(request proto.Message, basedOn []history.Point, revision uint64) (codes []connect.Code) {
	refuse := func(when bool, code connect.Code) {
		if when {
			codes = append(codes, code)
		}
	}
	switch req := request.(type) {
	case *picketv1.PutDocumentsRequest:
		for _, d := range req.GetDocuments() {
			s := m.at(d.GetId(), revision)
			refuse(d.ExpectedVersion != nil && d.GetExpectedVersion() != s.number(), connect.CodeFailedPrecondition)
			if s != nil {
				retracted := s.retracted || len(s.retractedChunks) > 0
				refuse(retracted && !d.GetReinstate(), connect.CodeFailedPrecondition)
				refuse(retracted && d.ExpectedVersion != nil && d.GetBasedOn() == "", connect.CodeFailedPrecondition)
				refuse(d.GetBasedOn() != "" && basedOn[0].Versions < s.written, connect.CodeFailedPrecondition)
				refuse(s.source != nil && d.SourceVersion == nil, connect.CodeFailedPrecondition)
			}
		}
	case *picketv1.RetractDocumentsRequest:
		for _, r := range req.GetRetractions() {
			s := m.at(r.GetDocumentId(), revision)
			refuse(s == nil, connect.CodeNotFound)
			refuse(r.ExpectedVersion != nil && r.GetExpectedVersion() != s.number(), connect.CodeFailedPrecondition)
			for _, chunk := range r.GetChunks() {
				refuse(s != nil && int(chunk) >= len(s.version.Chunks), connect.CodeInvalidArgument)
			}
		}
	case *picketv1.SetExpiryRequest:
		for _, id := range req.GetDocumentIds() {
			refuse(m.at(id, revision) == nil, connect.CodeNotFound)
		}
	}
	return codes
}

// put saves the documents, and returns their version numbers. It looks at those that the store gave only after a jump.
func (m *versions) put(req *picketv1.PutDocumentsRequest, given []uint64, revision uint64, p permissions) []uint64 {
	var numbers []uint64
	for i, d := range req.GetDocuments() {
		if m.byID[d.GetId()] == nil {
			object := p.name("doc:"+d.GetId(), math.MaxUint64)
			m.byID[d.GetId()] = &document{object: object}
			m.all = append(m.all, m.byID[d.GetId()])
		}
		previous := m.at(d.GetId(), revision)
		if previous.skips(d) {
			numbers = append(numbers, 0)
			continue
		}
		next := &state{version: &version{number: previous.number() + 1, Document: d}, source: d.SourceVersion, expires: timeOf(d.GetExpiresAt())}
		next.written = revision
		if previous != nil {
			next.retractedAt = previous.retractedAt
		}
		if m.jumped && previous == nil && i < len(given) {
			next.version.number = max(1, given[i])
		}
		if previous != nil && d.GetExpiresAt() == nil && !d.GetNeverExpires() {
			next.expires = previous.expires
		}
		for _, chunk := range d.GetChunks() {
			next.version.lengths = append(next.version.lengths, length(chunk.GetVector()))
		}
		m.byID[d.GetId()].states.set(revision, next)
		numbers = append(numbers, next.number())
	}
	return numbers
}

func (m *versions) retract(req *picketv1.RetractDocumentsRequest, revision uint64) {
	for _, r := range req.GetRetractions() {
		m.edit(r.GetDocumentId(), revision, func(s *state) {
			s.written, s.retractedAt = revision, revision
			s.retracted = s.retracted || len(r.GetChunks()) == 0
			s.retractedChunks = slices.Concat(s.retractedChunks, r.GetChunks())
		})
	}
}

func (m *versions) setExpiry(req *picketv1.SetExpiryRequest, revision uint64) {
	for _, id := range req.GetDocumentIds() {
		m.edit(id, revision, func(s *state) { s.expires = timeOf(req.GetExpiresAt()) })
	}
}

func (m *versions) edit(id string, revision uint64, change func(*state)) {
	if current := m.at(id, revision); current != nil {
		next := *current
		change(&next)
		m.byID[id].states.set(revision, &next)
	}
}

func (m *versions) forget(before uint64) {
	for _, d := range m.all {
		d.states.forget(before)
	}
}

func timeOf(t *timestamppb.Timestamp) history.Time {
	if t == nil {
		return 0
	}
	return history.Time(t.AsTime().UnixNano())
}
