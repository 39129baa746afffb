package write

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/write/loading"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// lostTimeout is how long index nodes have to say what they hold.
const lostTimeout = time.Second

// storeLostAgain follows a put's commit. A document that made no version, since it is the stored one, brings that
// version's content back if no index node has it. The record stays as it is, with all that it restricts.
func (svc *Service) storeLostAgain(ctx context.Context, put *picketv1.PutDocumentsRequest, numbers []uint64) error {
	skipped, req := map[string]*picketv1.Document{}, &wire.GetRequest{Keys: [][]byte{keys.LossKey, keys.UncheckedLossKey}}
	for i, doc := range put.Documents {
		if numbers[i] == 0 {
			skipped[doc.Id], req.Keys = doc, append(req.Keys, keys.VersionKey(doc.Id))
		}
	}
	if len(skipped) == 0 {
		return nil
	}
	found, err := loadBackend{svc}.Read(ctx, req)
	live := map[string]*wire.Version{}
	for _, op := range found.GetOps() {
		if keys.BucketOf(op.Key) == keys.Control {
			return nil // a lost purge may have erased the content, and picket release has yet to find out
		}
		v := &wire.Version{}
		if err = cmp.Or(err, v.UnmarshalVT(op.Value)); !v.Retracted {
			live[string(keys.Name(op.Key))] = v
		}
	}
	if err != nil {
		return err
	}
	lost := svc.lostAmong(ctx, live)
	maps.DeleteFunc(lost, func(id string, v *wire.Version) bool { return !loading.IsVersion(put.Load, skipped[id], v) })
	if len(lost) == 0 {
		return nil
	}
	if err := svc.storeAgain(ctx, found.Position.Point.History, lost, skipped); err != nil {
		return refusal.Unavailable(refusal.NoMajority, "no index node has the content of %s, and it can't be stored again: %s",
			refusal.List(slices.Sorted(maps.Keys(lost))), refusal.Message(err))
	}
	return nil
}

// refuseOverUnchecked keeps puts off the documents that a lost write may have purged, and their text off other ids,
// if the cluster serves before picket release could find out.
func (svc *Service) refuseOverUnchecked(ctx context.Context, docs []*picketv1.Document) error {
	m, _ := svc.Follower.Mirror()
	if m == nil || m.Control(token.Versions, keys.UncheckedLossKey) == nil || m.Control(token.Versions, keys.LossKey) != nil {
		return nil
	}
	var ids []string
	gives := map[string]bool{} // a file's old id is withdrawn before its new one is put
	for _, doc := range docs {
		ids = append(ids, doc.Id)
		for _, id := range slices.Concat(doc.MovedFrom, doc.TextFrom) {
			gives[id] = true
		}
	}
	live, err := svc.readVersions(ctx, slices.AppendSeq(ids, maps.Keys(gives))...)
	maps.DeleteFunc(live, func(id string, v *wire.Version) bool { return keys.WhollyRetracted(v) || v.Retracted && !gives[id] })
	if unseen, _ := svc.unseenAmong(ctx, live); len(unseen) > 0 && err == nil {
		return refusal.Unavailable(refusal.Held, "the version store went back, and may have lost a purge of %s: "+
			"run picket release once the index nodes are up", refusal.List(slices.Sorted(maps.Keys(unseen))))
	}
	return err
}

func (svc *Service) lostAmong(ctx context.Context, versions map[string]*wire.Version) map[string]*wire.Version {
	if unseen, areLost := svc.unseenAmong(ctx, versions); areLost {
		return unseen
	}
	return nil
}

// unseenAmong returns the versions whose content no voter says that it has. They are lost if most of each shard's have answered.
func (svc *Service) unseenAmong(ctx context.Context, versions map[string]*wire.Version) (_ map[string]*wire.Version, areLost bool) {
	ids, req := slices.Collect(maps.Keys(versions)), &wire.HoldsRequest{}
	for _, id := range ids {
		req.Slots = append(req.Slots, &wire.Slot{Document: keys.Hash(id), Content: versions[id].Content})
	}
	type answer struct {
		shard int
		held  []bool
	}
	ctx, cancel := context.WithTimeout(ctx, lostTimeout)
	defer cancel()
	voters := slices.DeleteFunc(svc.Cluster.Config().ByRole(cluster.Index), func(node cluster.Node) bool { return node.Copy })
	answers := make(chan answer, len(voters))
	for _, node := range voters {
		go func() {
			var resp wire.HoldsResponse
			_ = svc.Peers.To(node.Name).Call(ctx, wire.MethodHolds, req, &resp) // a failure leaves it empty
			answers <- answer{node.Shard, resp.Held}
		}()
	}
	lost, lead := maps.Clone(versions), map[int]int{} // by shard, the voters that answer less those that don't
	for owed := len(voters); owed > 0 && len(lost) > 0; owed-- {
		a := <-answers
		if lead[a.shard]++; len(a.held) != len(ids) {
			lead[a.shard] -= 2
			continue
		}
		for i, held := range a.held {
			if held {
				delete(lost, ids[i])
			}
		}
	}
	return lost, !slices.ContainsFunc(slices.Collect(maps.Values(lead)), func(n int) bool { return n <= 0 })
}

// storeAgain stages committed versions, and the copies that holds have kept of them if those are lost too.
func (svc *Service) storeAgain(
	ctx context.Context, history uint64, lost map[string]*wire.Version, sent map[string]*picketv1.Document,
) error {
	live := &wire.VersionCommand{}
	var docs []*picketv1.Document
	for id, v := range lost {
		live.Puts, docs = append(live.Puts, &wire.VersionCommand_Put{Version: v}), append(docs, sent[id])
	}
	docs, err := (&putEmbedder{Service: svc, vectors: map[string][]float32{}}).withVectors(ctx, live, docs)
	if err != nil {
		return err
	}
	blobs, err := svc.sealLostCopies(ctx, lost, sent)
	if err != nil {
		return err
	}
	for i, doc := range docs {
		blobs = append(blobs, svc.sealAgain(live.Puts[i].Version, doc))
	}
	layout, err := svc.CurrentLayout(ctx)
	if err == nil {
		_, err = svc.Index.Stage(ctx, layout, history, 0, blobs) // committed content needs no open epoch
	}
	return err
}

func (svc *Service) sealLostCopies(
	ctx context.Context, lost map[string]*wire.Version, sent map[string]*picketv1.Document,
) (blobs []content.Blob, _ error) {
	req, originals := &wire.GetRequest{}, map[string]string{}
	for id, v := range lost {
		req.Keys = append(req.Keys, keys.KeptKey(id, v.Number))
	}
	listed, err := svc.GetLatest(ctx, token.Versions, req)
	for _, op := range listed {
		var kept wire.KeptVersion
		err = cmp.Or(err, kept.UnmarshalVT(op.Value))
		originals[kept.Copy] = keys.KeptDocument(op.Key)
	}
	copies, failure := svc.readVersions(ctx, slices.Collect(maps.Keys(originals))...)
	maps.DeleteFunc(copies, func(_ string, v *wire.Version) bool { return v.Retracted })
	for id, v := range svc.lostAmong(ctx, copies) {
		doc := copyOf(sent[originals[id]], nil, nil).doc
		doc.Id = id
		blobs = append(blobs, svc.seal(v, doc))
	}
	return blobs, cmp.Or(err, failure)
}

// reportLoss names what a version store that went back has left for picket release to do.
func (svc *Service) reportLoss(ctx context.Context, status *wire.NodeStatus) {
	m, err := svc.Follower.Mirror()
	if err != nil {
		return
	}
	if m.Control(token.Versions, keys.UncheckedLossKey) != nil {
		status.Faults = append(status.Faults, "the index has yet to be compared with the version store that went back, so no "+
			"text is erased, and a purge may have been lost: run picket release once the index nodes are up")
	}
	layout, err := svc.CurrentLayout(ctx)
	isRetired := func(shard uint32) bool { return svc.Cluster.Config().IsShardRetired(int(shard)) }
	if err == nil && !layout.Whole() && slices.ContainsFunc(layout.Placement.Owner, isRetired) {
		status.Faults = append(status.Faults, "the placement names a retired shard, whose documents are not searched: run picket release")
	}
}
