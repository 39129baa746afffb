package write

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// This file copies the stored versions that a hold comes to cover. See store/versions/holds.go.

// erasedTimeout is how long a gateway looks for a retracted version, which may have been erased.
const erasedTimeout = 5 * time.Second

// writeWithCopies commits a command that may bring holds to stored documents, with copies of their latest versions.
func (svc *Service) writeWithCopies(
	ctx context.Context, req writeRequest, cmd *wire.VersionCommand,
) (saved string, result *wire.VersionResult, _ error) {
	w, err := svc.newWrite(ctx, token.Versions, req)
	if err != nil {
		return "", nil, err
	}
	w.command.Bulk = isBulkRestriction(cmd)
	seen := slices.Clip(cmd.Seen)
	saved, err = restage(ctx, svc, func(bool) (string, error) {
		cmd.Puts, cmd.Seen, cmd.Epoch = nil, nil, nil
		held, err := svc.wouldHold(ctx, cmd)
		// A refusal of the command itself is the store's to give, since this may be a repeat.
		if code := connect.CodeOf(err); err != nil && code != connect.CodeNotFound && code != connect.CodeFailedPrecondition {
			return "", err
		}
		_, uncopied, err := svc.readWithCopies(ctx, held)
		if err != nil {
			return "", err
		}
		copies, err := svc.copyAll(ctx, svc.toCover(uncopied))
		if err != nil {
			return "", err
		}
		cmd.Seen = seen
		for id, v := range uncopied {
			cmd.Seen = append(cmd.Seen, keys.AsSeen(id, v.Version))
		}
		saved, result, err = svc.stageAndCommit(ctx, w, cmd, appendCopies(cmd, nil, copies))
		return saved, err
	})
	return saved, result, err
}

func (svc *Service) commitWithCopies(ctx context.Context, w *write, cmd *wire.VersionCommand, copies []keptCopy) (string, error) {
	saved, _, err := svc.stageAndCommit(ctx, w, cmd, appendCopies(cmd, nil, copies))
	return saved, err
}

// wouldHold has the store try a command, and returns the documents that it would write and leave held.
func (svc *Service) wouldHold(ctx context.Context, cmd *wire.VersionCommand) (ids []string, _ error) {
	fence, err := svc.Follower.Fence(ctx, token.Versions)
	if err != nil {
		return nil, err
	}
	cmd.DryRun = true
	body, err := cmd.MarshalVT()
	if cmd.DryRun = false; err != nil {
		return nil, err
	}
	tried, err := svc.Stores[token.Versions].DryRun(ctx, body, fence.Revision)
	for _, op := range tried.GetOps() {
		var v wire.Version
		if err = cmp.Or(err, v.UnmarshalVT(op.Value)); v.Held {
			ids = append(ids, string(keys.Name(op.Key)))
		}
	}
	return ids, err
}

// An uncopiedVersion is the latest version of a document, and is not kept.
type uncopiedVersion struct {
	*wire.Version
	purged bool
}

// readWithCopies returns the documents' latest versions, and those of them that have no copy.
func (svc *Service) readWithCopies(ctx context.Context, ids []string) (map[string]*wire.Version, map[string]uncopiedVersion, error) {
	stored, err := svc.readVersions(ctx, ids...)
	if err != nil {
		return nil, nil, err
	}
	req, found, byKeptKey := &wire.GetRequest{}, map[string]uncopiedVersion{}, map[string]string{}
	for id, v := range stored {
		key := keys.KeptKey(id, v.Number)
		req.Keys = append(req.Keys, key, keys.Under(keys.PurgedPrefix, id))
		found[id], byKeptKey[string(key)] = uncopiedVersion{Version: v}, id
	}
	ops, err := svc.GetLatest(ctx, token.Versions, req)
	for _, op := range ops {
		id, isPurge := bytes.CutPrefix(op.Key, keys.PurgedPrefix)
		if !isPurge {
			delete(found, byKeptKey[string(op.Key)])
		} else if v, ok := found[string(id)]; ok {
			through, _ := binary.Uvarint(op.Value)
			found[string(id)] = uncopiedVersion{v.Version, v.Number <= through}
		}
	}
	return stored, found, err
}

// copyLive returns the copies that held documents' live versions lack. Only an earlier release leaves any such.
func (svc *Service) copyLive(ctx context.Context, held []string) ([]keptCopy, error) {
	_, uncopied, err := svc.readWithCopies(ctx, held)
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(uncopied, func(_ string, v uncopiedVersion) bool { return v.Retracted })
	return svc.copyAll(ctx, svc.toCover(uncopied))
}

// toCover returns the versions that a hold must keep. It leaves out those that are purged.
func (svc *Service) toCover(versions map[string]uncopiedVersion) (wanted []storedVersion) {
	for _, id := range slices.Sorted(maps.Keys(versions)) {
		if v := versions[id]; !v.purged {
			// With a minute, it is swept if the document turns out not to be held.
			of := &wire.VersionCommand_CopyOf{Id: id, Number: v.Number, Since: keys.Minute(svc.Clock.Now())}
			wanted = append(wanted, storedVersion{Version: v.Version, of: of})
		}
	}
	return wanted
}

// isErased reports whether a majority of each shard says that it lacks some content, and no node that it has it.
// Silence says neither.
func (svc *Service) isErased(ctx context.Context, key content.Key) bool {
	nodes := svc.Cluster.Config().ByRole(cluster.Index)
	req := &wire.HoldsRequest{Slots: []*wire.Slot{{Document: keys.Hash(key.Doc), Content: key.ID}}}
	lead := map[int]int{} // by shard, the voters that answer less those that don't
	for i, answer := range askEach[wire.HoldsResponse](ctx, svc, nodes, wire.MethodHolds, req) {
		switch node := nodes[i]; {
		case slices.Contains(answer.GetHeld(), true):
			return false
		case node.Copy:
		case answer == nil:
			lead[node.Shard]--
		default:
			lead[node.Shard]++
		}
	}
	return !slices.ContainsFunc(slices.Collect(maps.Values(lead)), func(n int) bool { return n <= 0 })
}

// askEach returns each node's answer, or nil if it gave none within remainsTimeout.
func askEach[T any, Resp interface {
	*T
	transport.Message
}](ctx context.Context, svc *Service, nodes []cluster.Node, method wire.Method, req transport.Message) []Resp {
	ctx, cancel := context.WithTimeout(ctx, remainsTimeout)
	defer cancel()
	answers := make([]Resp, len(nodes))
	var calls sync.WaitGroup
	for i, node := range nodes {
		calls.Go(func() {
			if resp := Resp(new(T)); svc.Peers.To(node.Name).Call(ctx, method, req, resp) == nil {
				answers[i] = resp
			}
		})
	}
	calls.Wait()
	return answers
}
