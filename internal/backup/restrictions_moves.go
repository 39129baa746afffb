package backup

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/feedmoves"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/permissions"
	"larkmoor.example/picket/internal/store/versions"
)

// A feed's move only closes, and may be made in any order. So a late catch-up repeats each cluster's moves on the other's
// state, without their text, and then takes all that closes either. This file has the old cluster's moves made here.
// Ours are made on its permissions in restrictions_repeat.go, and on its documents in listOurTakers.

// listMoves compares the moves of one history of the old version store with ours.
func (l *lister) listMoves(ctx context.Context, n *news) error {
	movers := map[string]bool{}
	for _, key := range slices.Concat(slices.Collect(maps.Keys(n.changed)), slices.Collect(maps.Keys(n.edits.clients))) {
		if hasAnyPrefix([]byte(key), keys.AllDeclaredPrefix, keys.AllLinksPrefix, keys.AllExpectedPrefix) {
			movers[keys.OldIDOf([]byte(key))] = true
		}
	}
	ids := slices.Sorted(maps.Keys(movers))
	ours, err := versions.ReadMoves(l.getter(ctx), ids)
	if err != nil {
		return err
	}
	theirs, err := versions.ReadMoves(n.theirGetter(l.getter(ctx)), ids)
	if err != nil {
		return err
	}
	onlyOurs, onlyTheirs := movesOnlyIn(ours, theirs), movesOnlyIn(theirs, ours)
	l.ourMoves, l.theirMoves = append(l.ourMoves, onlyOurs...), append(l.theirMoves, onlyTheirs...)
	l.addMoves(onlyTheirs)
	if err := l.findHeirs(ctx); err != nil {
		return err
	}
	l.joinDivergentMoves(n, onlyOurs, onlyTheirs)
	return nil
}

// joinDivergentMoves is for an id that had ended there when a feed sent it elsewhere here. That is no split: the feed
// knows the document by its first id. So the old cluster's ids for it end, and their text counts as having come to ours.
func (l *lister) joinDivergentMoves(n *news, ours, theirs []*picketv1.Move) {
	from := map[string][]*picketv1.Move{}
	for _, m := range theirs {
		from[m.From] = append(from[m.From], m)
	}
	standingOf := func(id string) feedmoves.Standing {
		key := keys.VersionKey(id)
		return feedmoves.StandingOf(recordOf(entry{key: key, value: n.written[string(key)].GetValue()}))
	}
	var joins []*picketv1.Move
	for _, m := range ours {
		earlier := slices.DeleteFunc(slices.Clone(from[m.From]), func(other *picketv1.Move) bool {
			return m.At != feedmoves.Undated && other.At >= m.At || standingOf(m.From).Outlasts(other.EndsAt)
		})
		heirs := l.heirs[m.From]
		for _, lost := range feedmoves.IDsOf(feedmoves.Graph(func(id string) []*picketv1.Move { return from[id] }).Follow(earlier...), m.From) {
			if slices.Contains(heirs, lost) || n.edits.clients[string(keys.VersionKey(lost))] || standingOf(lost).HasEnded() ||
				m.At != feedmoves.Undated && standingOf(lost).LineAt >= m.At {
				continue
			}
			joins, l.heirs[lost] = append(joins, &picketv1.Move{From: lost, To: m.To, At: m.At}), slices.Concat(l.heirs[lost], heirs)
		}
	}
	l.addMoves(joins)
}

func (l *lister) getter(ctx context.Context) versions.Getter {
	return func(wanted, prefixes [][]byte) (ops []*wire.Op, _ error) {
		var requests []*wire.GetRequest
		for some := range slices.Chunk(wanted, batchRecords) {
			requests = append(requests, &wire.GetRequest{Keys: some})
		}
		for some := range slices.Chunk(prefixes, batchRecords) {
			requests = append(requests, &wire.GetRequest{Prefixes: some})
		}
		values := map[string][]byte{}
		for _, req := range requests {
			found, err := l.Read(ctx, token.Versions, req)
			if err != nil {
				return nil, err
			}
			maps.Copy(values, found.Values)
		}
		for _, key := range slices.Sorted(maps.Keys(values)) {
			ops = append(ops, &wire.Op{Key: []byte(key), Value: values[key]})
		}
		return ops, nil
	}
}

// theirGetter reads prefixes as the old cluster had them.
func (n *news) theirGetter(ours versions.Getter) versions.Getter {
	differing := slices.Sorted(maps.Keys(n.written))
	differing = append(differing, slices.Collect(maps.Keys(n.edits.before))...)
	slices.Sort(differing)
	return func(_, prefixes [][]byte) (ops []*wire.Op, _ error) {
		stored, err := ours(nil, prefixes)
		found := map[string]*wire.Op{}
		for _, op := range stored {
			found[string(op.Key)] = op
		}
		for _, prefix := range prefixes {
			first, _ := slices.BinarySearch(differing, string(prefix))
			for i := first; i < len(differing) && strings.HasPrefix(differing[i], string(prefix)); i++ {
				found[differing[i]] = n.theirRecord([]byte(differing[i]), found[differing[i]])
			}
		}
		for _, key := range slices.Sorted(maps.Keys(found)) {
			if found[key] != nil {
				ops = append(ops, &wire.Op{Key: []byte(key), Value: found[key].Value})
			}
		}
		return ops, err
	}
}

// theirRecord returns the old cluster's record of a key, given ours. Either may be nil.
func (n *news) theirRecord(key []byte, ours *wire.Op) *wire.Op {
	if theirs, isWritten := n.written[string(key)]; isWritten {
		return theirs
	}
	return n.edits.base(pair{key: key, ours: ours})
}

type idPair struct{ from, to string }

func movesOnlyIn(some, others []*picketv1.Move) []*picketv1.Move {
	times := map[idPair][]int64{}
	for _, m := range others {
		times[idPair{m.From, m.To}] = append(times[idPair{m.From, m.To}], m.At)
	}
	return slices.DeleteFunc(slices.Clone(some), func(m *picketv1.Move) bool {
		return slices.ContainsFunc(times[idPair{m.From, m.To}], func(at int64) bool { return feedmoves.IsRepeat(m.At, at) })
	})
}

// addMoves lists the moves to one id at one time together, as their feed's line had them.
func (l *lister) addMoves(moves []*picketv1.Move) {
	order := func(a, b *picketv1.Move) int { return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.To, b.To)) }
	moves = slices.SortedStableFunc(slices.Values(moves), order)
	for len(moves) > 0 {
		first := moves[0]
		r := restriction{Kind: kindMove, Document: first.To, MovedAt: first.At, Settles: true}
		for ; len(moves) > 0 && order(first, moves[0]) == 0; moves = moves[1:] {
			r.MovedFrom, r.Settles = append(r.MovedFrom, moves[0].From), r.Settles && !moves[0].Pending
		}
		l.add(r, "end %q, whose text has moved to %q, and pass on what closes it", r.MovedFrom, r.Document)
	}
}

func (l *lister) findHeirs(ctx context.Context) (err error) {
	known := map[string][]*picketv1.Move{}
	graph := feedmoves.Graph(func(from string) []*picketv1.Move {
		if _, isKnown := known[from]; !isKnown && err == nil {
			known[from], err = versions.ReadMoves(l.getter(ctx), []string{from})
		}
		return known[from]
	})
	l.heirs = map[string][]string{}
	for _, m := range l.ourMoves {
		l.heirs[m.From] = slices.Compact(slices.Sorted(slices.Values(append(l.heirs[m.From], feedmoves.IDsOf(graph.Follow(m), m.From)...))))
	}
	return err
}

// noteStanding lists that an id stays, if only the old cluster knows that. Its later closings then don't follow its moves.
func (l *lister) noteStanding(c documentChange) {
	ours, theirs := feedmoves.StandingOf(c.ours), feedmoves.StandingOf(c.theirs)
	if theirs.LeftAt == 0 {
		return
	}
	if l.theirStandings == nil {
		l.theirStandings = map[string]feedmoves.Standing{}
	}
	l.theirStandings[c.id] = theirs
	if !theirs.HasEnded() && theirs.Outlasts(ours.LeftAt) && c.hasNewerLine() {
		l.add(restriction{Kind: kindStay, Document: c.id, MovedAt: theirs.LineAt}, "note that %q has stayed in service after text left it", c.id)
	}
}

// hasNewerLine reports whether the old cluster's version has proved itself newer than ours.
func (c documentChange) hasNewerLine() bool {
	ours, theirs := feedmoves.StandingOf(c.ours), feedmoves.StandingOf(c.theirs)
	return theirs.LineAt > ours.LineAt || theirs.LineAt == ours.LineAt && theirs.Stays && !ours.Stays
}

// joinStanding gives a record the later proof of two, and reports whether that is the other's.
func joinStanding(v, other *wire.Version) (isOthers bool) {
	isOthers = documentChange{ours: v, theirs: other}.hasNewerLine()
	if v.LeftAt = max(v.LeftAt, other.LeftAt); isOthers {
		v.LineAt, v.Stays = feedmoves.StandingOf(other).LineAt, other.Stays
	}
	return isOthers
}

// orderAroundMoves keeps from the list's moves what the old cluster did to their old ids only afterwards: it has closed
// an id that stayed in service, or a feed has dropped the rows of one that ended. The rest closes the new ids too.
func (l *lister) orderAroundMoves() {
	isTaker, isRepeated := map[string]bool{}, map[string]bool{}
	for _, m := range l.theirMoves {
		isTaker[m.To] = true
		isRepeated[string(permissions.Forward{From: "doc:" + m.From, To: "doc:" + m.To}.Key())] = true
	}
	// A move makes its own link, which has its time.
	l.list = slices.DeleteFunc(l.list, func(r restriction) bool { return isRepeated[string(r.Key)] })
	for i := range l.list {
		r := &l.list[i]
		fact, err := keys.ParseFact(bytes.TrimPrefix(r.Key, keys.Pinned.Key("")), r.Value)
		if r.Key == nil || err != nil || r.Kind == kindRelink {
			continue
		}
		id, isDocument := strings.CutPrefix(fact.Name(), "doc:")
		standing, hasGiven := l.theirStandings[id]
		switch {
		case !isDocument || !hasGiven:
		case standing.HasEnded():
			r.Lacked = r.Kind == kindRemove && l.isDroppedByFeeds(r.Key, fact)
			r.AfterMoves = r.Lacked
		default: // a new id is in its folder before its move, which might otherwise bring the old id's
			r.AfterMoves = fact.Relation != keys.Parent || !isTaker[id]
		}
	}
}

// isDroppedByFeeds reports whether the old cluster lacks a fact of ours, and no person's word against it shows there.
func (l *lister) isDroppedByFeeds(key []byte, ours keys.Fact) bool {
	isByFeeds := ours.NamesSources() && !slices.ContainsFunc(sourcesOf(ours), func(source string) bool { return !isFeed(source) })
	return isByFeeds && !slices.ContainsFunc(l.permissions, func(n *news) bool {
		return n.written[string(keys.PinKey(key))] != nil || n.written[string(key)] != nil
	})
}

// applyFeedMoves does as a load does: the permission store learns of the moves first.
func (a *applier) applyFeedMoves(ctx context.Context, batch []restriction) error {
	named, lines := map[string]bool{}, map[string]feedmoves.Line{}
	req := &picketv1.PutDocumentsRequest{RequestId: newRequestID(), Load: &picketv1.Load{
		OnlyMoves: true, MovesSettled: batch[0].Settles, RestrictionsCopied: true, Rerunnable: true,
	}}
	for _, r := range batch {
		doc := &picketv1.Document{Id: r.Document, MovedFrom: r.MovedFrom}
		if r.MovedAt != feedmoves.Undated {
			doc.MovedAt = timestamppb.New(time.UnixMicro(r.MovedAt))
		}
		req.Documents, lines[r.Document] = append(req.Documents, doc), feedmoves.Line{From: r.MovedFrom, At: r.MovedAt}
		for _, id := range append([]string{r.Document}, r.MovedFrom...) {
			named[id] = true
		}
	}
	records, stored, err := feedmoves.Describe(named, func(req *picketv1.DescribeDocumentsRequest) (*picketv1.DescribeDocumentsResponse, error) {
		resp, err := a.api.DescribeDocuments(ctx, req)
		if err == nil && !resp.GetTakesMoves() {
			err = feedmoves.UnfinalizedError()
		}
		return resp, err
	})
	if err != nil {
		return err
	}
	renumberings := feedmoves.NewLoad(lines, records, stored).Renumberings(feedmoves.Setting{})
	for _, placed := range []bool{false, true} {
		var copies []*picketv1.CopyRestrictions
		for _, r := range renumberings {
			if r.From != r.To { // no line has come that could serve the id again
				copies = append(copies, r.Copy(placed))
			}
		}
		if err := a.sendCopies(ctx, copies); err != nil {
			return err
		}
	}
	_, err = a.api.PutDocuments(ctx, req)
	return err
}

// applyStays tells the permission store. The version store learns it from the lines for the documents' records.
func (a *applier) applyStays(ctx context.Context, batch []restriction) error {
	var copies []*picketv1.CopyRestrictions
	for _, r := range batch {
		copies = append(copies, feedmoves.Renumbering{From: r.Document, To: r.Document, At: r.MovedAt, EndsAt: r.MovedAt, Stays: true}.Copy(false))
	}
	return a.sendCopies(ctx, copies)
}

func (a *applier) sendCopies(ctx context.Context, copies []*picketv1.CopyRestrictions) error {
	for _, changes := range feedmoves.Writes(copies) {
		request, err := (&picketv1.WritePermissionsRequest{Changes: changes, Source: keys.DefaultSource, AllowUnknown: true, KeepPins: true}).MarshalVT()
		if err == nil {
			_, err = a.Send(ctx, token.Permissions, operator.Write{Author: listAuthor}, &wire.PermissionCommand{Request: request})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
