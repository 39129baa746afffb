package audit

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/audit/past"
	"larkmoor.example/picket/internal/audit/shown"
	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A question about one document uses the gateway's indexes, so that it reads only the changes and files that bear on it.

// anchorsSetBack is the topic of the ops that trail.SetsAnchorBack chooses.
const anchorsSetBack = "anchors"

// topicBuckets are those of the version store that topicOf looks at.
var topicBuckets = []keys.Bucket{keys.Control, keys.Retention, keys.Roots, keys.Questions}

var answeredDocuments = keys.Under(keys.AnsweredNamePrefix, "doc:")

// topicOf returns "doc:ID" for any op from which describeRetention, describeRoot or describeAnswer may make a row about that document.
func topicOf(op *wire.Op) string {
	if trail.SetsAnchorBack(op) {
		return anchorsSetBack
	}
	for _, prefix := range [][]byte{keys.HoldsPrefix, keys.PurgedPrefix, keys.PurgesPrefix, keys.Roots.Key(""), answeredDocuments} {
		if doc, ok := bytes.CutPrefix(op.Key, prefix); ok {
			return "doc:" + string(doc)
		}
	}
	return ""
}

// pinnedDocumentOf returns "doc:ID" for an op on the pin of one of that document's facts.
func pinnedDocumentOf(op *wire.Op) string {
	if fact, err := keys.ParseFact(keys.Name(op.Key), nil); err == nil && strings.HasPrefix(fact.Name(), "doc:") {
		return fact.Name()
	}
	return ""
}

// logNaming returns a log that has at least the changes that say something of some documents, and those to the facts of some
// more owners. With no documents it has all, since any other name may be the subject of another's facts.
func (s *Service) logNaming(of token.Store, at token.Token, docs []string, moreFacts ...[]byte) past.Log {
	log := s.logOf(of, at)
	if len(docs) == 0 {
		return log
	}
	var owners [][]byte
	if of == token.Permissions {
		owners = moreFacts
	}
	for _, doc := range docs {
		own := [...][]byte{token.Permissions: keys.FactPrefix("doc:" + doc), token.Versions: keys.VersionKey(doc)}
		owners = append(owners, own[of], past.Topic("doc:"+doc))
	}
	return s.indexes[of].Narrow(log, owners...)
}

func (s *Service) lookUp(req *picketv1.WhoSawRequest) shown.Found {
	switch {
	case req.ReadAll:
	case req.DocumentId != "":
		return s.shown.Find(shown.Document(req.DocumentId))
	case req.User != "":
		return s.shown.Find(shown.User(req.User))
	}
	return shown.Found{}
}

// An unreadSegment is one that a walk has skipped, and that may have showings.
type unreadSegment struct {
	segment trail.Segment
	summary trail.Summary
	visit   func(trail.Frame) error
}

// readNewestFirst adds the segments' showings to a response, until the rest are too old for its page.
func readNewestFirst(
	ctx context.Context, walk *trail.Walk, unread []unreadSegment, req *picketv1.WhoSawRequest, resp *picketv1.WhoSawResponse,
) {
	slices.SortFunc(unread, func(a, b unreadSegment) int { return cmp.Compare(b.summary.Newest, a.summary.Newest) })
	timeOf := func(s *picketv1.Showing) int64 { return s.Time.AsTime().UnixMicro() }
	listed := lastListed(req)
	for _, u := range unread {
		if listed != nil && u.summary.Oldest > timeOf(listed) {
			continue
		}
		keepNewest(resp, req)
		if resp.More && u.summary.Newest < timeOf(resp.Showings[len(resp.Showings)-1]) || ctx.Err() != nil {
			return
		}
		if problem := u.read(ctx, walk); problem != "" {
			walk.Flaw(trail.Flaw{Message: u.segment.Name() + ", with responses " + trail.Window(u.summary.Oldest, u.summary.Newest) + ": " + problem})
		}
	}
}

func (u unreadSegment) read(ctx context.Context, walk *trail.Walk) (problem string) {
	data, err := walk.Source.Read(ctx, u.segment)
	if err != nil {
		return err.Error()
	}
	visitInRange := func(f trail.Frame) error {
		if !walk.Covers(f) {
			return nil
		}
		return u.visit(f)
	}
	switch summary, whole, err := trail.Summarize(u.segment, data, visitInRange); {
	case err != nil:
		return err.Error()
	case !whole || summary != u.summary:
		return "it is damaged or edited"
	}
	return ""
}
