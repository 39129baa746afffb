package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"larkmoor.example/picket/client"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/consistency/fence"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/ingest/tracecache"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/traceset"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/traces"
)

// An import passes a retraction, an expiry or a hold to each later copy of a file's sentences. But the loads of a recovery
// bring a file and its copies together, or before its restriction is repeated, and nothing says which came first in the gap.
// So the release waits for each file that has come during the hold and serves such a sentence, unless an older file does too.

// heldFiles is what has been done to files during a hold. Each map has their last records.
type heldFiles struct{ loaded, restricted map[string]*wire.Version }

func (h heldFiles) add(change *wire.Change) {
	isRepeated := change.Source == keys.ByHand || change.Source == keys.CatchUpSource || change.Author == listAuthor
	for _, op := range change.Ops {
		if !isServedDocument(op.Key) {
			continue
		}
		id, was, is := string(keys.Name(op.Key)), recordOf(entry{key: op.Key, value: op.Old}), recordOf(entry{key: op.Key, value: op.Value})
		if is.GetOrigin() != wire.Version_ORIGIN_FILE {
			continue
		}
		isStricter := keys.RetractedExtent(is) > keys.RetractedExtent(was) || keys.Postpones(is.Expires, was.Expires) || is.Held && !was.Held
		if h.restricted[id] != nil || isRepeated && isStricter {
			h.restricted[id] = is
		}
		if h.loaded[id] != nil || change.Author != author && is.Number != was.Number && is.TextSince == 0 {
			h.loaded[id] = is
		}
	}
}

// holdsStart returns the point of the version store after which it has been on hold for writes that it lacks, if it is.
func holdsStart(ctx context.Context, s *operator.Session) (start token.Point, isHeld bool, _ error) {
	found, err := s.Read(ctx, token.Versions, &wire.GetRequest{Keys: [][]byte{keys.LossKey, keys.ReleasedKey}})
	if err != nil {
		return start, false, err
	}
	if loss := found.Values[string(keys.LossKey)]; loss != nil {
		return token.Point{History: found.At.History, Revision: keys.LossRevision(loss)}, true, nil
	}
	o, err := readOrigin(ctx, s)
	if err != nil || o == nil || found.Values[string(keys.ReleasedKey)] != nil {
		return start, false, err
	}
	return o.VersionsLoadedAt, o.VersionsLoadedAt.History == found.At.History, nil
}

// readUnrestrictedCopies returns a line for each file that the release waits for.
func readUnrestrictedCopies(ctx context.Context, s *operator.Session) ([]string, error) {
	start, isHeld, err := holdsStart(ctx, s)
	if err != nil || !isHeld {
		return nil, err
	}
	now, err := s.Fence(ctx, token.Versions)
	if err != nil {
		return nil, err
	}
	h := heldFiles{map[string]*wire.Version{}, map[string]*wire.Version{}}
	err = followTo(ctx, s, token.Versions, start, now.Revision, func(changes []*wire.Change) {
		for _, change := range changes {
			h.add(change)
		}
	})
	if errors.Is(err, fence.ErrGone) {
		return []string{"any copies of the files that were restricted during the hold: the history no longer says which those are"}, nil
	} else if err != nil || len(h.loaded) == 0 || len(h.restricted) == 0 {
		return nil, err
	}
	api, err := client.FromDir(s.Cluster.Config().Dir)
	if err != nil {
		return nil, err
	}
	scratch, remove, err := makeScratch(os.TempDir())
	if err != nil {
		return nil, err
	}
	defer remove()
	cache := tracecache.Open(scratch, client.Service(api, picketv1connect.NewLoadServiceClient))
	defer cache.Close()
	return h.unrestrictedCopies(ctx, cache)
}

// A copiedText is a sentence that a loaded file serves without a restricted one's restriction.
type copiedText struct {
	from, to, remedy string
	trace            traceset.Trace
}

func (h heldFiles) unrestrictedCopies(ctx context.Context, cache *tracecache.Cache) (lines []string, _ error) {
	restricted, loaded := slices.Sorted(maps.Keys(h.restricted)), slices.Sorted(maps.Keys(h.loaded))
	stored, err := cache.TracesOf(ctx, slices.Concat(restricted, loaded))
	if err != nil {
		return nil, err
	}
	// Of erased text only half of each trace is known.
	owners := map[traceset.Trace][]string{}
	for _, id := range restricted {
		for _, t := range stored[id].Served.Union(stored[id].Retracted).Union(stored[id].Gone) {
			owners[t.Inexact()] = append(owners[t.Inexact()], id)
		}
	}
	var copies []copiedText
	var shared traceset.Set
	for _, id := range loaded {
		for _, t := range stored[id].Served {
			for _, owner := range owners[t.Inexact()] {
				if remedy := remedyFor(h.restricted[owner], h.loaded[id], stored[owner], t); owner != id && remedy != "" {
					copies, shared = append(copies, copiedText{owner, id, remedy, t}), append(shared, t)
				}
			}
		}
	}
	if len(copies) == 0 {
		return nil, nil
	}
	holders, _, err := cache.Holders(ctx, shared.Tidy())
	isOlderServer := func(holder tracecache.Holder) bool {
		return holder.Roles&traces.Served != 0 && holder.Exact && cmp.Or(h.loaded[holder.ID], h.restricted[holder.ID]) == nil
	}
	for _, c := range copies {
		if !slices.ContainsFunc(holders[c.trace], isOlderServer) {
			lines = append(lines, fmt.Sprintf("%q was loaded during the hold, and repeats text of %q: %s, if it came later", c.to, c.from, c.remedy))
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(lines))), err
}

// remedyFor returns "" if a copy of one of a file's sentences is as restricted as that.
func remedyFor(original, copied *wire.Version, its traces.Stored, sentence traceset.Trace) string {
	switch {
	case copied.Retracted:
	case its.Retracted.Has(sentence) || keys.WhollyRetracted(original) && (its.Served.Has(sentence) || its.Gone.Has(sentence)):
		return "retract that there too"
	case !its.Served.Has(sentence):
	case keys.Postpones(original.Expires, copied.Expires):
		return "give it the same expiry"
	case original.Held && !copied.Held:
		return "hold it too"
	}
	return ""
}
