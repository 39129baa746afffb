package loading

import (
	"bytes"
	"context"
	"maps"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/feedmoves"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/versions"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// Once a feed has given an id to a newcomer, a line that lacks the newcomer's moved_at may be its edit, or a replay from
// before the id's last document left. Only its text can say. If that is the very version which left, the line is outdated.
// If it is more like the document that left than like the newcomer, it gets that one's restrictions, as a question.
// The rest of a split gets those of any other part whose text such a line brings back.

// mostDepartures bounds the earlier documents of an id that a line is compared with.
const mostDepartures = 8

// mayBeReplay reports whether a line changes a document that a later time than its own has brought to its id.
func mayBeReplay(doc *picketv1.Document, v *wire.Version) bool {
	return feedmoves.TimeOf(doc.GetMovedAt()) < max(v.GetMovedAt(), v.GetStayedAt()) && !bytes.Equal(fingerprint.Digest(doc), v.GetDigest())
}

// readDepartures returns those from the ids whose lines may be replays.
func (s Service) readDepartures(ctx context.Context, req *picketv1.PutDocumentsRequest, stored records) (map[string]versions.Departures, error) {
	stayedAt := map[string]int64{}
	for _, doc := range req.GetDocuments() {
		if isFeed(req.GetLoad()) && !req.GetLoad().GetOnlyExpiries() && mayBeReplay(doc, stored.of[doc.GetId()]) {
			stayedAt[doc.GetId()] = stored.of[doc.GetId()].GetStayedAt()
		}
	}
	if len(stayedAt) == 0 {
		return nil, nil
	}
	return versions.ReadDepartures(s.getter(ctx), stayedAt)
}

// checkReplay comes after findGivers. A line with a new move has said where its text is from.
func (l *load) checkReplay(ctx context.Context) error {
	left, isReused := l.stored.departures[l.doc.GetId()]
	if !isReused || len(l.put.Moves) > 0 || !l.mayGainText() {
		return nil
	}
	tracer := l.tracer(ctx)
	if !l.isNewer() && tracer.HasTaken(left, l.next.Digest) {
		l.hasMovedOn = true
		return tracer.Err()
	}
	places := slices.DeleteFunc(tracer.PlacesOf(left, mostDepartures), func(p versions.Place) bool { return slices.Contains(l.ids, p.ID) })
	if err := tracer.Err(); err != nil || len(places) == 0 {
		return err
	}
	if err := l.addRecords(ctx, places); err != nil {
		return err
	}
	for _, p := range places {
		gained, err := l.mayGainFrom(ctx, p)
		if err != nil {
			return err
		} else if len(gained.traces) == 0 {
			continue
		}
		kept, err := l.keptBeyond(ctx, gained.theirs)
		if err == nil && (kept == 0 || kept < gained.count || l.latest.GetStayedAt() > l.latest.GetMovedAt()) {
			err = l.takeInDoubt(ctx, p.ID, gained.traces)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// addRecords gives the load records of its own, which are those of the request and of some places.
func (l *load) addRecords(ctx context.Context, places []versions.Place) error {
	more := records{of: map[string]*wire.Version{}, marksRead: maps.Clone(l.stored.marksRead)}
	for _, p := range places {
		if l.stored.of[p.ID] == nil {
			more.of[p.ID] = p.Record
		}
	}
	err := l.readMarks(ctx, more, func(string, *wire.Version) bool { return true })
	maps.Copy(more.of, l.stored.of)
	l.stored.of, l.stored.marksRead = more.of, more.marksRead
	return err
}

// keptBeyond counts the marks of the stored version that the line has too, and another document lacks.
func (l *load) keptBeyond(ctx context.Context, theirs fingerprint.Marks) (int, error) {
	served, err := l.servedChunks(ctx)
	return countFound(fingerprint.Mark(served, nil).Without(theirs), l.doc.GetChunks()), err
}
