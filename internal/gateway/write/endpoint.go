package write

import (
	"context"
	"encoding/binary"
	"sync/atomic"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster/protocol"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// serveEndpoint binds the embedding endpoint, if there is one, to the cluster's model, and lets a restore use it.
func (svc *Service) serveEndpoint() {
	if svc.Endpoint == nil {
		return
	}
	record := &modelRecord{Service: svc, key: keys.ModelKey(svc.Space.String())}
	svc.Endpoint.RecordModelIn(record.vector)
	svc.Server.Handle(wire.MethodEmbed, transport.Handler(svc.embedForRestore))
}

// embedForRestore answers with a chunk for each of the request's, which is empty if the model gives its text no vector.
func (svc *Service) embedForRestore(ctx context.Context, req *picketv1.Document) (*picketv1.Document, error) {
	texts := make([]string, len(req.Chunks))
	for i, chunk := range req.Chunks {
		texts[i] = chunk.Text
	}
	ctx, cancel := context.WithTimeout(ctx, putEmbeddingTimeout)
	defer cancel()
	vectors, err := svc.Endpoint.Vectors(ctx, texts)
	resp := &picketv1.Document{}
	for _, vector := range vectors {
		resp.Chunks = append(resp.Chunks, &picketv1.Chunk{Vector: vector})
	}
	return resp, err
}

// A modelRecord keeps the vector by which the cluster's model is known. The first that a gateway saves stands for good.
type modelRecord struct {
	*Service
	key []byte
	// last is what this gateway has gone by. It stands in while the store has no record: before an upgrade is
	// finalized, or after the store has gone back.
	last atomic.Pointer[[]float32]
}

// vector is an endpoint.Record.
func (r *modelRecord) vector(ctx context.Context, answered []float32, storing bool) ([]float32, error) {
	stored, _, err := r.Control(ctx, token.Permissions, r.key)
	switch {
	case err != nil:
		return nil, err
	case stored != nil:
	case !storing && r.isEmpty(): // a search that tries out a new cluster settles nothing
		return answered, nil
	default:
		r.last.CompareAndSwap(nil, &answered)
		if !protocol.InForce(wire.RulesProtocol) {
			return *r.last.Load(), nil
		}
		stored, err = r.save(ctx, *r.last.Load())
		if err != nil && storing {
			return nil, err
		}
		if err != nil { // a store that takes no writes stops no search
			return *r.last.Load(), nil
		}
	}
	known := make([]float32, len(stored)/4)
	_, err = binary.Decode(stored, binary.LittleEndian, known)
	r.last.Store(&known)
	return known, err
}

func (r *modelRecord) isEmpty() bool {
	m, err := r.Follower.Mirror()
	return err == nil && m.IsEmpty()
}

// save returns the record, which another gateway may have written first.
func (r *modelRecord) save(request context.Context, vector []float32) ([]byte, error) {
	ctx, cancel := context.WithCancel(context.Background()) // the write is the gateway's own, with no caller's limits
	defer cancel()
	defer context.AfterFunc(request, cancel)()
	value, _ := binary.Append(nil, binary.LittleEndian, vector) // floats always encode
	r.SwapControl(ctx, token.Permissions, r.key, nil, value)
	found, err := r.GetLatest(request, token.Permissions, &wire.GetRequest{Keys: [][]byte{r.key}})
	if err != nil {
		return nil, err
	}
	if len(found) == 0 {
		return nil, refusal.Unavailable(refusal.NoMajority, "the permission store has yet to record which model makes the vectors")
	}
	return found[0].Value, nil
}
