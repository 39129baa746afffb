package loading

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"slices"
	"time"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/feedmoves"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// inheritExpiry gives the next version its expiry, and reports whether the document asked for a later one in vain.
//
// A load may always bring an expiry forward. It may postpone only one that no person and no other source has named a
// date for. If its own source has brought it forward, a later date may come from a stale file, so only a higher
// source_version will do. The same goes for a load that is known to be stale.
func (l *load) inheritExpiry() (kept bool) {
	next, source := l.next, cmp.Or(l.GetSource(), keys.DefaultSource)
	asked, now := next.Expires, l.joinedExpiry(l.latest)
	if asked != nil && !l.isOlder() {
		l.put.NamedExpiry, l.put.NamedBy = asked, source
	}
	own := now.ExpirySource == source
	next.Expires, next.ExpirySource, next.ExpiryShortened = now.Expires, now.ExpirySource, now.ExpiryShortened
	if !own && asked != nil && now.Expires != nil {
		next.ExpirySource = "" // two have restricted it, and neither may lift the other's
	}
	switch {
	case asked == nil && !l.doc.GetNeverExpires():
		return l.staysExpired(now, own)
	case keys.Postpones(now.Expires, asked):
		if !own || now.ExpiryShortened && !l.isNewer() || l.isOutdated() {
			return true
		}
		if l.outcome.Stale = l.isStale() && !l.isNewer(); l.outcome.Stale {
			return true
		}
		next.Expires, next.ExpiryShortened = asked, false
	case now.Expires == nil:
		saidNever := now.ExpirySource != ""
		next.Expires, next.ExpirySource, next.ExpiryShortened = asked, source, saidNever && asked != nil
	case *asked < *now.Expires:
		next.Expires, next.ExpiryShortened = asked, true
	case now.Origin == wire.Version_ORIGIN_UNKNOWN && now.ExpiryWritten == 0 && now.ExpirySource == "":
		next.ExpirySource = source // release 0.1.0 didn't record who set it, and the file agrees
	}
	return false
}

// staysExpired reports whether a feed's line without an expiry is hidden by one that its feed may think gone: the feed's own, or
// that of a document which it takes in. Silence lifts neither.
func (l *load) staysExpired(now *wire.Version, isOwn bool) bool {
	if l.GetFiles() || now.Expires == nil || *now.Expires > time.Now().UnixMicro() {
		return false
	}
	hasGivenIt := func(id string) bool {
		return id != l.doc.GetId() && l.stored.of[id] != nil && equal(l.stored.of[id].Expires, now.Expires)
	}
	return isOwn || !bytes.Equal(l.latest.GetDigest(), l.next.Digest) && slices.ContainsFunc(l.doc.GetMovedFrom(), hasGivenIt)
}

// joinedExpiry returns the earliest expiry of the document's own record and those that it has moved from.
// It is a source's to postpone only if all their dates are.
func (l *load) joinedExpiry(own *wire.Version) *wire.Version {
	joined := cmp.Or(own, &wire.Version{})
	for _, id := range slices.Concat(l.movedFrom, l.skipped) {
		v := l.stored.of[id]
		switch {
		case v == nil || v.Expires == nil:
		case joined.Expires == nil:
			joined = v
		default:
			both := &wire.Version{
				Origin: wire.Version_ORIGIN_NAMED, Expires: new(min(*joined.Expires, *v.Expires)),
				ExpiryShortened: joined.ExpiryShortened || v.ExpiryShortened,
			}
			if joined.ExpirySource == v.ExpirySource {
				both.ExpirySource = v.ExpirySource
			}
			joined = both
		}
	}
	return joined
}

// shorten makes no version, and notes the next one's expiry unless that is the later.
func (l *load) shorten() step {
	l.outcome.Kind = picketv1.LoadOutcome_KIND_UNCHANGED
	if l.latest != nil && keys.Postpones(l.latest.Expires, l.next.Expires) {
		l.outcome.ExpiryKept = true
	}
	s := l.confirm()
	s.notes = l.expiryNotes()
	return s
}

// isOlder reports whether the document's source_version is lower than the stored one, or its line is from before a move,
// or is a refused newcomer's. Only then does its expiry not count.
func (l *load) isOlder() bool {
	isNewcomer := l.verdict == feedmoves.Refused && l.doc.GetMovedAt() != nil && len(l.doc.GetMovedFrom()) == 0
	return isNewcomer || l.verdict == feedmoves.Outdated || l.isOutdated() && !equal(l.latest.SourceVersion, l.doc.SourceVersion)
}

// expiryNotes records what a load that makes no version has said of the expiry: an earlier date, or who stands behind it.
func (l *load) expiryNotes() []*wire.VersionCommand_Note {
	latest, next := l.latest, l.next
	if latest == nil || l.isOlder() {
		return nil
	}
	if !keys.Postpones(next.Expires, latest.Expires) && next.ExpirySource == latest.ExpirySource {
		return nil
	}
	return []*wire.VersionCommand_Note{l.note(&wire.Version{
		Expires: next.Expires, ExpirySource: next.ExpirySource, ExpiryShortened: next.ExpiryShortened,
		ExpiryShared: next.ExpirySource == "",
	})}
}

// isOvertaken reports whether another import has changed the history by which a load's documents were dated.
// It must be read after their records: an import changes its history before it changes those.
func (s Service) isOvertaken(ctx context.Context, req *picketv1.PutDocumentsRequest) (bool, error) {
	load := req.GetLoad()
	if len(load.GetHistoryDigest()) == 0 {
		return false, nil
	}
	var names []string
	for _, doc := range req.GetDocuments() {
		names = append(names, keys.HistoryOf(cmp.Or(load.GetSource(), keys.DefaultSource), doc.GetId(), load.GetFiles()))
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		found, err := s.Backend.Read(ctx, &wire.GetRequest{Keys: [][]byte{keys.Sources.Key(name)}})
		if err != nil {
			return false, err
		}
		var history []byte
		for _, op := range found.GetOps() {
			history = op.GetValue()
		}
		if digest := sha256.Sum256(history); !bytes.Equal(digest[:], load.GetHistoryDigest()) {
			return true, nil
		}
	}
	return false, nil
}
