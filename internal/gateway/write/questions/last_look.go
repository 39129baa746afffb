package questions

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"strings"

	"connectrpc.com/connect"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/provisional"
)

// A release that names no state is held to what its credential was last shown, at any gateway. If the credential has seen
// some of the restrictions that the release would lift, it must have seen them all, and all their evidence.
// See journal/what-an-answer-covers.md.

// A lastLook has, for each name that a credential has listed, the time of the newest restriction or evidence then. The empty
// name stands for the whole queue. Under contentsPrefix it has the digest of each listed folder's documents. This is a stored format.
type lastLook map[string]int64

const contentsPrefix = "in "

// mostNamesKept bounds the names in a lastLook. Listing the whole queue empties it.
const mostNamesKept = 256

func (s Service) readLastLook(ctx context.Context) (_ lastLook, stored []byte, _ error) {
	found, err := s.Backend.Get(ctx, token.Versions, &wire.GetRequest{Keys: [][]byte{s.lastLookKey(ctx)}})
	look := lastLook{}
	if err != nil || len(found) == 0 {
		return look, nil, err
	}
	return look, found[0].Value, json.Unmarshal(found[0].Value, &look)
}

func (s Service) lastLookKey(ctx context.Context) []byte {
	return keys.Under(keys.LastLookPrefix, s.Backend.Caller(ctx))
}

// noteLook follows a listing that had something. It writes only if the queue has grown since the last.
func (s Service) noteLook(ctx context.Context, q *queue, name string) error {
	if !s.Backend.MayLift(ctx) {
		return nil
	}
	look, stored, err := s.readLastLook(ctx)
	newest := int64(1) // earlier releases' guesses have no time
	for _, e := range q.entries {
		newest = max(newest, e.Since)
	}
	for _, at := range q.grewAt {
		newest = max(newest, at)
	}
	digests := lastLook{}
	for folder, contents := range q.contents {
		digests[contentsPrefix+folder] = int64(contents.Digest)
	}
	if err != nil || newest <= max(look[""], look[name]) && look.has(digests) {
		return err
	}
	if name == "" {
		clear(look)
	}
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(look)), func(key string) bool { return strings.HasPrefix(key, contentsPrefix) })
	if len(names) >= mostNamesKept {
		delete(look, slices.MinFunc(names[1:], func(a, b string) int { return cmp.Compare(look[a], look[b]) }))
	}
	look[name] = newest
	maps.Copy(look, digests)
	encoded, err := json.Marshal(look)
	if err == nil {
		s.Backend.Swap(ctx, s.lastLookKey(ctx), stored, encoded)
	}
	return err
}

func (l lastLook) has(other lastLook) bool {
	for key, value := range other {
		if known, ok := l[key]; !ok || known != value {
			return false
		}
	}
	return true
}

// hasShown reports whether a listing had what came by a path at some time.
func (l lastLook) hasShown(path []provisional.Hop, at int64) bool {
	newest := l[""]
	for _, hop := range path {
		newest = max(newest, l[hop.Taker], l[nameOfHop(hop)])
	}
	return newest > 0 && at <= newest
}

// checkLastLook refuses a release of more than its credential was shown.
func (s Service) checkLastLook(ctx context.Context, q *queue, answer *wire.Answer) error {
	look, _, err := s.readLastLook(ctx)
	if err != nil {
		return err
	}
	var hops []provisional.Hop
	for _, hop := range answer.Hops {
		hops = append(hops, provisional.HopOf(hop))
	}
	var hasSeenSome bool
	var unseen []string
	for e, path := range q.pathsOver(hops) {
		latest := e.Since
		for _, hop := range path {
			latest = max(latest, q.grewAt[hop])
		}
		hasSeenSome = hasSeenSome || look.hasShown(path, e.Since)
		contents := q.contents[e.object]
		isRefilled := contents != nil && look[contentsPrefix+e.object] != int64(contents.Digest)
		if (isRefilled || !look.hasShown(path, latest)) && e.inEffect && !q.moved[e.object] {
			unseen = append(unseen, strconv.Quote(e.object))
		}
	}
	if !hasSeenSome || len(unseen) == 0 {
		return nil
	}
	return refusal.New(connect.CodeFailedPrecondition, refusal.Conflict, "the release would also lift restrictions of %s that have come or grown "+
		"since this key listed %q, so nothing was done; look at it again with picket review %[2]q", refusal.List(distinct(unseen)), answer.Name)
}
