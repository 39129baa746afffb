package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A hold refuses a purge, and a purge drops what holds have kept. So whatever the old cluster did to a document comes
// down to one order: its holds ended, it was purged, it was held again, and versions were kept. A list keeps that order:
// while a purge waits, so do the later holds and kept versions of all that it covered, and no client may purge those.

// listRetention lists later holds and purges.
func (l *lister) listRetention(n *news) error {
	purged, err := l.listPurges(n)
	if err != nil {
		return err
	}
	for _, d := range n.under(hasPrefix(keys.HoldsPrefix)) {
		doc := string(d.key[len(keys.HoldsPrefix):])
		base, theirs, err := parsePair[wire.HoldRecords](pair{ours: d.base, theirs: d.theirs})
		if err != nil {
			return err
		}
		for _, hold := range holdsOnlyIn(theirs, base) {
			l.add(restriction{Kind: kindHold, Document: doc, Reason: hold.Reason}, "hold %q for %q, as %s did at %s",
				doc, hold.Reason, hold.Author, trail.FormatTime(hold.Time))
			for _, heir := range l.heirs[doc] {
				l.add(restriction{Kind: kindHold, Document: heir, Reason: hold.Reason}, "hold %q for %q, with %q", heir, hold.Reason, doc)
			}
		}
		if doc == keys.RecoveredID {
			l.listRecovered(n, theirs.Holds)
		}
		if purge, isPurged := purged[doc]; isPurged {
			l.listReleases(doc, holdsOnlyIn(base, theirs), purge)
		}
	}
	return nil
}

// listReleases takes holds that a purge has followed, and that would refuse it. They stay if they have covered anything
// of this cluster's own.
func (l *lister) listReleases(doc string, holds []*wire.HoldRecord, purge keys.OldPurge) {
	clients := l.edits[token.Versions].clients
	if clients[string(keys.HeldHereKey(doc))] || clients[string(keys.VersionKey(doc))] {
		return
	}
	for _, hold := range holds {
		r := restriction{Kind: kindEndHold, Document: doc, Reason: hold.Reason, History: purge.History, Revision: purge.Revision}
		l.add(r, "release the hold of %q for %q", doc, hold.Reason)
	}
}

// dropMadePurges leaves out the lines of those that an earlier list has repeated.
func (l *lister) dropMadePurges(ctx context.Context) (err error) {
	l.list = slices.DeleteFunc(l.list, func(r restriction) (isMade bool) {
		if err == nil && (r.Kind == kindPurge || r.Kind == kindEndHold) {
			isMade, err = r.isPurgeMade(ctx, l)
		}
		return isMade
	})
	return err
}

// listListedHolds releases those that an earlier list has placed. The old cluster had none left when it purged.
func (l *lister) listListedHolds(ctx context.Context) error {
	for _, r := range slices.Clone(l.list) {
		if r.Kind != kindPurge || r.Revision == 0 || l.edits[token.Versions].before == nil || !l.origin.knowsOnly(r.History) {
			continue
		}
		stored, err := readRecord(ctx, l, token.Versions, keys.Under(keys.HoldsPrefix, r.Document))
		var ours wire.HoldRecords
		if err = cmp.Or(err, ours.UnmarshalVT([]byte(stored))); err != nil {
			return err
		}
		l.listReleases(r.Document, ours.Holds, r.oldPurge())
	}
	return nil
}

func (r restriction) oldPurge() keys.OldPurge {
	return keys.OldPurge{History: r.History, Revision: r.Revision}
}

// isPurgeMade reports whether the purge that a line makes, or makes way for, has been repeated already. Another would
// drop what has been kept since.
func (r restriction) isPurgeMade(ctx context.Context, s recordSource) (bool, error) {
	if r.Revision == 0 {
		return false, nil
	}
	stored, err := readRecord(ctx, s, token.Versions, keys.PurgedHereKey(r.Document))
	made := keys.ParseOldPurge([]byte(stored))
	return made.History == r.History && made.Revision >= r.Revision, err
}

func holdsOnlyIn(some, others *wire.HoldRecords) []*wire.HoldRecord {
	return slices.DeleteFunc(slices.Clone(some.Holds), func(hold *wire.HoldRecord) bool {
		return slices.ContainsFunc(others.Holds, func(other *wire.HoldRecord) bool { return proto.Equal(other, hold) })
	})
}

// awaitingPurge returns the documents that the purges among some lines are to cover.
func awaitingPurge(list []restriction) map[string]bool {
	docs := map[string]bool{}
	for _, r := range list {
		if r.Kind == kindPurge || r.Kind == kindDropKept {
			docs[r.Document] = true
			for _, other := range r.Covers {
				docs[other] = true
			}
		}
	}
	return docs
}

// noteWaitingHolds has the store refuse clients' purges of just the documents whose holds are among the lines that are left.
// The held versions are not here yet, and none could be copied in after such a purge.
func (a *applier) noteWaitingHolds(ctx context.Context) error {
	noted, err := a.Read(ctx, token.Versions, &wire.GetRequest{Prefixes: [][]byte{keys.HoldWaitsKey("")}})
	if err != nil {
		return err
	}
	entries := map[string]*wire.RawWrite_Entry{}
	for key := range noted.Values {
		entries[key] = &wire.RawWrite_Entry{Key: []byte(key), Delete: true}
	}
	for _, r := range a.left {
		if key := keys.HoldWaitsKey(r.Document); r.Kind == kindHold {
			entries[string(key)] = &wire.RawWrite_Entry{Key: key, Value: []byte{1}}
		}
	}
	for some := range slices.Chunk(slices.Collect(maps.Values(entries)), batchRecords) {
		if _, err := a.Write(ctx, token.Versions, operator.Write{Author: listAuthor, Entries: some}); err != nil {
			return err
		}
	}
	return nil
}

// hold also takes an id that has no version, as keys.RecoveredID and a moved file's new place may be. Clients can't hold
// those, and there is no text to copy, so it writes the record. It doesn't while a line is left that may bring a version.
func (a *applier) hold(ctx context.Context, r restriction) error {
	versionKey, holdsKey := keys.VersionKey(r.Document), keys.Under(keys.HoldsPrefix, r.Document)
	found, err := readEach(ctx, a, token.Versions, [][]byte{versionKey, holdsKey}, bytes.Clone)
	var ours wire.HoldRecords
	if err = cmp.Or(err, ours.UnmarshalVT(found[1].GetValue())); err != nil {
		return err
	}
	awaitsVersion := slices.ContainsFunc(a.left, func(left restriction) bool { return left.Kind == kindUnknown && left.Document == r.Document })
	if numberIn(r.Document, found[0]) > 0 || awaitsVersion {
		_, err = a.api.Hold(ctx, &picketv1.HoldRequest{DocumentId: r.Document, Reason: r.Reason, RequestId: newRequestID()})
		return err
	}
	if slices.ContainsFunc(ours.Holds, func(hold *wire.HoldRecord) bool { return hold.Reason == r.Reason }) {
		return nil
	}
	ours.Holds = append(ours.Holds, &wire.HoldRecord{Reason: r.Reason, Author: cluster.Admin, Time: time.Now().UnixMicro()})
	holds, err := ours.MarshalVT()
	if err != nil {
		return err
	}
	version := string(found[0].GetValue())
	entries := slices.Concat(swap(versionKey, version, version), swap(holdsKey, string(found[1].GetValue()), string(holds)))
	_, err = a.Write(ctx, token.Versions, operator.Write{Author: listAuthor, Entries: entries})
	return err
}

func (a *applier) applyRetention(ctx context.Context, r restriction) (err error) {
	if isMade, err := r.isPurgeMade(ctx, a); isMade || err != nil {
		return err
	}
	switch r.Kind {
	case kindHold:
		if awaitingPurge(a.left)[r.Document] {
			return errors.New("it came after a purge that is left, and would refuse that: keep the line")
		}
		err = a.hold(ctx, r)
	case kindEndHold:
		_, err = a.api.ReleaseHold(ctx, &picketv1.ReleaseHoldRequest{DocumentId: r.Document, Reason: r.Reason, RequestId: newRequestID()})
	case kindPurge:
		if r.History == 0 { // release 0.3.1 didn't say
			r.History = a.origin.backupsHistory(token.Versions)
		}
		_, err = a.api.Purge(ctx, &picketv1.PurgeRequest{DocumentId: r.Document, RequestId: r.oldPurge().NewRequestID()})
		if err != nil && !refusal.MayPass(err) {
			err = a.unlessPurged(ctx, r, err)
		}
	case kindVacate:
		err = a.vacate(ctx, r.Document, r.Version)
	case kindDropKept:
		err = a.dropKept(ctx, r.Document, r.Version)
	default:
		err = errors.New("only a person can tell")
	}
	return err
}
