package loading

import (
	"bytes"
	"context"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/feedmoves"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/versions"
)

// After a catch-up, a line may be a replay from before a departure that only the old cluster has made. The text that left
// is not here to compare it with. So the line is outdated if it is a version which is known to be from before. While the id
// serves nothing, any other line than its last one gets the restrictions of the document that left, as a question.

// readLostDepartures returns those from the ids whose lines may be replays. A withdrawn id may lack the old cluster's time.
func (s Service) readLostDepartures(ctx context.Context, req *picketv1.PutDocumentsRequest, stored records) (map[string][]*wire.LostDeparture, error) {
	var ids []string
	for _, doc := range req.GetDocuments() {
		if v := stored.of[doc.GetId()]; v.GetWithdrawn() || mayBeReplay(doc, v) {
			ids = append(ids, doc.GetId())
		}
	}
	if len(ids) == 0 || !isFeed(req.GetLoad()) || req.GetLoad().GetOnlyExpiries() {
		return nil, nil
	}
	return versions.ReadLostDepartures(s.getter(ctx), ids)
}

// checkLostDepartures comes after findGivers.
func (l *load) checkLostDepartures(ctx context.Context) error {
	var present []string
	for _, lost := range l.stored.lostDepartures[l.doc.GetId()] {
		switch {
		case feedmoves.TimeOf(l.doc.GetMovedAt()) >= lost.Until || bytes.Equal(l.next.Digest, lost.Successor):
		case versions.IsAmong(l.next.Digest, lost.Outdated) && !l.isNewer():
			l.hasMovedOn = true
		case l.latest.GetWithdrawn():
			present = append(present, lost.PresentIds...)
		}
	}
	if len(present) == 0 || l.hasMovedOn || l.isOutdated() {
		return nil
	}
	tracer := l.tracer(ctx)
	var places []versions.Place
	for _, id := range present {
		places = append(places, tracer.Places(id, tracer.Record(id).Number)...)
	}
	err := tracer.Err()
	if err == nil {
		err = l.addRecords(ctx, places)
	}
	for _, p := range places {
		if err == nil && !slices.Contains(l.ids, p.ID) {
			err = l.takeInDoubt(ctx, p.ID, []*picketv1.SharedTrace{{Hash: p.Record.Content}})
		}
	}
	return err
}

// mayGainFrom is gainsFrom, but knows that a document whose text a restore lacks may have had any.
func (l *load) mayGainFrom(ctx context.Context, p versions.Place) (gain, error) {
	gained, err := l.gainsFrom(ctx, p.ID)
	if err != nil || !p.Record.Withdrawn {
		return gained, err
	}
	lacking, err := l.readLacking(ctx, p.ID)
	if lacking.GetNumber() == p.Record.Number {
		gained.traces = append(gained.traces, &picketv1.SharedTrace{Hash: p.Record.Content})
	}
	return gained, err
}

// readLacking returns what keys.LackingPrefix has of a document, or an empty record.
func (l *load) readLacking(ctx context.Context, id string) (*wire.Version, error) {
	lacking := &wire.Version{}
	ops, err := l.getter(ctx)([][]byte{keys.Under(keys.LackingPrefix, id)}, nil)
	if err == nil && len(ops) > 0 {
		err = lacking.UnmarshalVT(ops[0].Value)
	}
	return lacking, err
}
