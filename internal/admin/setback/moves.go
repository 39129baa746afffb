package setback

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/admin/operator"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/keys"
	"larkmoor.example/picket/internal/store/versions"
	"larkmoor.example/picket/internal/wire"
)

// A move is written to both stores: first a copy of restrictions, and then a link. Once the link is there, no import
// makes the copy again.

// copiesAWrite keeps the walls that one write's copies must keep within the store's bound.
const copiesAWrite = 100

// repeatMoves copies the restrictions again for each link that may have outlived its copy, oldest first. The copies
// count as guessed, so they grant nothing, and picket lift lists what they close.
func repeatMoves(ctx context.Context, s *operator.Session, l loss) error {
	h, err := openHistory(ctx, s, token.Versions)
	if err != nil {
		return err
	}
	links, err := linksSince(ctx, h, l)
	if err != nil {
		return err
	}
	if h.at.KeptAfter > 0 && h.at.KeptSince > l.From {
		s.Say("The version store no longer keeps its history %s. Files that were moved, split or merged then may have "+
			"lost their walls and levels: give them those again.", keys.Gap{From: l.From, To: h.at.KeptSince})
	}
	files := versions.NewTracer(func(keys, prefixes [][]byte) ([]*wire.Op, error) {
		return get(ctx, s, &wire.GetRequest{Keys: keys, Prefixes: prefixes, AtLeast: h.at.Point.Revision})
	})
	var changes []*picketv1.PermissionChange
	var moves []string
	for _, link := range links {
		if !link.IsMove() && !files.HasLeft(link) {
			continue // a copy has restrictions of its own
		}
		c := &picketv1.CopyRestrictions{
			From: "doc:" + link.From, To: "doc:" + link.To, Guessed: true, Placed: true,
			Vacated: link.IsMove() && files.Record(link.From).Number == link.Last,
		}
		changes = append(changes, &picketv1.PermissionChange{Change: &picketv1.PermissionChange_CopyRestrictions{CopyRestrictions: c}})
		moves = append(moves, fmt.Sprintf("%q to %q", link.From, link.To))
	}
	if err := files.Err(); err != nil {
		return err
	}
	for batch := range slices.Chunk(changes, copiesAWrite) {
		request, err := (&picketv1.WritePermissionsRequest{Changes: batch, AllowUnknown: true}).MarshalVT()
		if err != nil {
			return err
		}
		if _, err := s.Send(ctx, token.Permissions, operator.Write{After: h.at.Point}, &wire.PermissionCommand{Request: request}); err != nil {
			return fmt.Errorf("giving moved text its restrictions again: %w", err)
		}
	}
	sayAll(s, "Text has moved since the last write that the permission store kept. Its walls, levels and revocations have "+
		"followed it again, and picket lift lists those that rest on a guess", moves)
	return nil
}

// linksSince returns the links that were written once the permission store had gone past what it has kept. Those made
// during the hold are among them, since they lead on from the others.
func linksSince(ctx context.Context, h history, l loss) (links []versions.Link, _ error) {
	after, err := h.shortlyBefore(ctx, l.From)
	if err != nil {
		return nil, err
	}
	inGap := false
	err = h.each(ctx, after, h.at.Point.Revision, keys.NewSet(keys.Retention), func(change *wire.Change) (err error) {
		if change.Stamp.GetHistory() != 0 && change.Time >= l.From-clockMargin {
			inGap = inGap || change.Stamp.Revision > l.survived
		}
		if !inGap && (change.Stamp != nil || change.Time < l.From) {
			return nil
		}
		for _, op := range change.Ops {
			if bytes.HasPrefix(op.Key, keys.AllLinksPrefix) && !op.Deleted && !bytes.Equal(op.Old, op.Value) {
				link := versions.Link{MoveRecord: &wire.MoveRecord{}}
				link.From, link.To, _ = keys.ParseLinkKey(op.Key)
				links, err = append(links, link), cmp.Or(err, link.UnmarshalVT(op.Value))
			}
		}
		return err
	})
	return links, err
}

// clockMargin is how far two stores' clocks may differ, in microseconds. Stamps before that may be of an earlier loss.
const clockMargin = 60_000_000

func get(ctx context.Context, s *operator.Session, req *wire.GetRequest) (found []*wire.Op, _ error) {
	err := operator.Retry(ctx, func() error {
		resp, err := s.Stores[token.Versions].Get(ctx, req)
		found = resp.GetOps()
		return err
	})
	return found, err
}
