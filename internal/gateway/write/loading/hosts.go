package loading

import (
	"context"
	"maps"
	"slices"
	"strconv"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/versions"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// hostTimeout is how long a retraction waits for the text of a document that has taken a part of its file.
const hostTimeout = 5 * time.Second

// PlanRetraction returns the command for a validated request, without marks, and all the retractions that it has.
func (s Service) PlanRetraction(
	ctx context.Context, req *picketv1.RetractDocumentsRequest,
) (*wire.VersionCommand, []*picketv1.Retraction, error) {
	parts, err := s.RetractionsOfParts(ctx, req)
	if err != nil {
		return nil, nil, err
	}
	cmd, all := &wire.VersionCommand{Spare: req.Spare}, slices.Concat(req.Retractions, parts)
	for i, r := range all {
		cmd.Retracts = append(cmd.Retracts, &wire.VersionCommand_Retract{
			Id: r.DocumentId, Chunks: r.Chunks, ExpectedVersion: r.ExpectedVersion, Implied: i >= len(req.Retractions), Inherited: r.Inherited,
		})
	}
	return cmd, all, nil
}

// previewRetraction returns the other documents that a retraction of some would close.
func (s Service) previewRetraction(ctx context.Context, ids []string, options *picketv1.RetractionPreview) ([]string, error) {
	req := &picketv1.RetractDocumentsRequest{Also: options.GetAlso(), Spare: options.GetSpare()}
	for _, id := range ids {
		req.Retractions = append(req.Retractions, &picketv1.Retraction{DocumentId: id})
	}
	cmd, _, err := s.PlanRetraction(ctx, req)
	if err != nil {
		return nil, err
	}
	tracer := s.tracer(ctx)
	others := tracer.OthersReached(cmd.Retracts, cmd.Spare)
	return others, tracer.Err()
}

// RetractionsOfParts returns what retractions of old ids imply for the documents that have taken parts of their files.
func (s Service) RetractionsOfParts(ctx context.Context, req *picketv1.RetractDocumentsRequest) ([]*picketv1.Retraction, error) {
	var ids []string
	passed := map[string]bool{}
	for _, r := range req.GetRetractions() {
		if len(r.GetChunks()) == 0 {
			ids, passed[r.GetDocumentId()] = append(ids, r.GetDocumentId()), true
		}
	}
	for _, id := range req.GetSpare() {
		passed[id] = true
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
			tracer := s.tracer(ctx)
			hosts, given := tracer.Hosts(id)
			var doubted []string
			for _, host := range hosts {
				if passed[host.ID] {
					continue
				}
				r, mayBeChance, err := s.retractionFrom(ctx, host, given)
				switch {
				case err != nil:
					return refusal.Unavailable(refusal.Unreachable, "nothing was done, since %q has a part of %q, and can't be read (%s): "+
						"try again, or retract all of it first", host.ID, id, refusal.Message(err))
				case r == nil:
				case host.IsDoubted && !slices.Contains(req.GetAlso(), host.ID):
					doubted = append(doubted, strconv.Quote(host.ID))
				case mayBeChance && !slices.Contains(req.GetAlso(), host.ID):
					return refusal.New(connect.CodeFailedPrecondition, refusal.Conflict, "nothing was done, since the chunks %v of %q have "+
						"a little of %q amid text of their own, perhaps by chance: look at them, and name that document "+
						"in --also to retract those chunks too, or in --spare to leave them", r.Chunks, host.ID, id)
				default:
					found[i] = append(found[i], r)
				}
			}
			if len(doubted) > 0 {
				return refusal.New(connect.CodeFailedPrecondition, refusal.Conflict, "nothing was done, since %s took text from %q or "+
					"from another file that has had one of its names, and release 0.1.2 didn't record which: look at them, and name "+
					"each document in --also to retract that text too, or in --spare to leave it", refusal.List(doubted), id)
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

// retractionFrom returns nil if a host serves none of the sentences. They may be there by chance, unless they are most of some chunk.
func (s Service) retractionFrom(
	ctx context.Context, host versions.Place, given fingerprint.Passages,
) (_ *picketv1.Retraction, mayBeChance bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, hostTimeout)
	defer cancel()
	doc, err := s.Backend.Content(ctx, host.ID, host.Record)
	if err != nil {
		return nil, false, err
	}
	r, mayBeChance := &picketv1.Retraction{DocumentId: host.ID, ExpectedVersion: &host.Record.Number}, true
	chunks := doc.GetChunks()
	for i := range chunks {
		_, has := fingerprint.Outline(chunks[i : i+1])
		if given.Count(has) == 0 || slices.Contains(host.Record.RetractedChunks, uint32(i)) {
			continue
		}
		headings, numbered := fingerprint.Phrases(chunks[i : i+1])
		has = has.Without(numbered) // which it has without their numbers too
		r.Chunks = append(r.Chunks, uint32(i))
		mayBeChance = mayBeChance && given.Count(has) <= len(has.Without(given).Without(headings))
	}
	if len(r.Chunks) == 0 {
		return nil, false, nil
	}
	return r, mayBeChance, nil
}
