package write

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync"
	"time"
	"weak"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/store/versions"
)

// A put that another write overtakes while it is embedded goes back to its caller, who shows by repeating it that it is
// still wanted. The repeat must be quick, or it is overtaken again for ever. So it gets the first attempt's vectors.
const (
	spareFor   = time.Minute
	spareBytes = 256 << 20
)

// spareVectors keeps the vectors of refused puts, and none of their text.
type spareVectors struct {
	mu   sync.Mutex
	sets []*vectorSet // oldest first
}

// A vectorSet is what one put has had embedded, by the hash of each text.
type vectorSet struct {
	put     [sha256.Size]byte
	vectors map[[sha256.Size]byte][]float32
	bytes   int
}

// putKey knows a repeat by its caller and its text, since it may have another request id.
func putKey(ctx context.Context, req *picketv1.PutDocumentsRequest) [sha256.Size]byte {
	hash := sha256.New()
	hash.Write([]byte(credential.Of(ctx).Name))
	for _, doc := range req.GetDocuments() {
		for _, chunk := range doc.GetChunks() {
			hash.Write([]byte(chunk.GetText()))
		}
	}
	return [sha256.Size]byte(hash.Sum(nil))
}

// resume gives the embedder the vectors that an earlier attempt at the put has left.
func (e *putEmbedder) resume(ctx context.Context, req *picketv1.PutDocumentsRequest) {
	if e.Endpoint == nil {
		return
	}
	set := e.spare.find(putKey(ctx, req))
	if set == nil {
		return
	}
	for _, doc := range req.GetDocuments() {
		for _, chunk := range doc.GetChunks() {
			if vector, ok := set.vectors[sha256.Sum256([]byte(chunk.GetText()))]; ok {
				e.vectors[chunk.GetText()] = vector
			}
		}
	}
}

// leave keeps the embedder's vectors if the put has ended with an error that asks for a repeat.
func (e *putEmbedder) leave(ctx context.Context, req *picketv1.PutDocumentsRequest, err error) {
	if len(e.vectors) == 0 {
		return
	}
	set := &vectorSet{put: putKey(ctx, req), vectors: map[[sha256.Size]byte][]float32{}}
	e.spare.drop(e.spare.find(set.put))
	if !slices.Contains([]refusal.Reason{refusal.StaleBasis, refusal.CatchingUp, versions.Replan}, refusal.ReasonOf(err)) {
		return
	}
	for text, vector := range e.vectors {
		if vector != nil {
			set.vectors[sha256.Sum256([]byte(text))] = vector
			set.bytes += sha256.Size + 4*len(vector)
		}
	}
	e.spare.add(set)
}

func (s *spareVectors) find(put [sha256.Size]byte) *vectorSet {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := slices.IndexFunc(s.sets, func(set *vectorSet) bool { return set.put == put }); i >= 0 {
		return s.sets[i]
	}
	return nil
}

func (s *spareVectors) add(set *vectorSet) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sets = append(s.sets, set)
	total := 0
	for i, kept := range slices.Backward(s.sets) {
		if total += kept.bytes; total > spareBytes {
			s.sets = slices.Delete(s.sets, 0, i+1)
			break
		}
	}
	added := weak.Make(set) // the timer must not keep a dropped set in memory
	time.AfterFunc(spareFor, func() { s.drop(added.Value()) })
}

func (s *spareVectors) drop(set *vectorSet) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sets = slices.DeleteFunc(s.sets, func(kept *vectorSet) bool { return kept == set })
}
