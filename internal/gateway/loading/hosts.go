package loading

import (
	"context"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/fingerprint"
	"larkmoor.example/picket/internal/refusal"
	"larkmoor.example/picket/internal/store/versions"
	"larkmoor.example/picket/internal/wire"
)

// hostPatience is how long a retraction waits for the text of a document that has taken a part of its file.
const hostPatience = 5 * time.Second

// RetractionsOfParts returns what retractions of old ids imply for the documents that have taken parts of their files.
func (s Service) RetractionsOfParts(ctx context.Context, asked []*picketv1.Retraction) ([]*picketv1.Retraction, error) {
	var ids []string
	for _, r := range asked {
		if len(r.GetChunks()) == 0 {
			ids = append(ids, r.GetDocumentId())
		}
	}
	ids, err := s.mayHaveHosts(ctx, ids)
	if err != nil {
		return nil, err
	}
	found := make([][]*picketv1.Retraction, len(ids))
	var group errgroup.Group
	group.SetLimit(parallelDocuments)
	for i, id := range ids {
		group.Go(func() error {
			tracer := versions.NewTracer(func(keys, prefixes [][]byte) ([]*wire.Op, error) {
				resp, err := s.Backend.Read(ctx, &wire.GetRequest{Keys: keys, Prefixes: prefixes})
				return resp.GetOps(), err
			})
			hosts, given := tracer.Hosts(id)
			for _, host := range hosts {
				r, err := s.retractionFrom(ctx, host, given)
				if err != nil {
					return refusal.Unavailable(refusal.Unreachable, "nothing was done, since %q has a part of %q, and can't be read (%s): "+
						"try again, or retract all of it first", host.ID, id, refusal.Message(err))
				}
				if r != nil {
					found[i] = append(found[i], r)
				}
			}
			return tracer.Err()
		})
	}
	err = group.Wait()
	return slices.Concat(found...), err
}

// mayHaveHosts returns those of the ids that need a closer look. Their records may be too long for one answer.
func (s Service) mayHaveHosts(ctx context.Context, ids []string) ([]string, error) {
	if len(ids) == 0 {
		return nil, nil
	}
	stored, err := s.readDocuments(ctx, ids)
	if half := len(ids) / 2; half > 0 && connect.CodeOf(err) == connect.CodeResourceExhausted {
		first, err := s.mayHaveHosts(ctx, ids[:half])
		if err != nil {
			return nil, err
		}
		second, err := s.mayHaveHosts(ctx, ids[half:])
		return append(first, second...), err
	}
	maps.DeleteFunc(stored.of, func(_ string, v *wire.Version) bool { return !versions.MayHaveHosts(v) })
	return slices.Sorted(maps.Keys(stored.of)), err
}

// retractionFrom returns nil if a host serves none of the sentences.
func (s Service) retractionFrom(ctx context.Context, host versions.Place, given fingerprint.Passages) (*picketv1.Retraction, error) {
	ctx, cancel := context.WithTimeout(ctx, hostPatience)
	defer cancel()
	doc, err := s.Backend.Content(ctx, host.ID, host.Record)
	if err != nil {
		return nil, err
	}
	r := &picketv1.Retraction{DocumentId: host.ID, ExpectedVersion: &host.Record.Number}
	for i, chunk := range doc.GetChunks() {
		if _, has := fingerprint.Outline([]*picketv1.Chunk{chunk}); given.Count(has) > 0 {
			r.Chunks = append(r.Chunks, uint32(i))
		}
	}
	if len(r.Chunks) == 0 {
		return nil, nil
	}
	return r, nil
}
