package write

import (
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster/protocol"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/feedmoves"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/versions"
)

// A keptCopy is a put that keeps a version, with its content. See store/versions/retention.go.
type keptCopy struct {
	put *wire.VersionCommand_Put
	doc *picketv1.Document
}

// copyOf leaves out the vectors, and the chunks at some positions.
func copyOf(doc *picketv1.Document, blank []uint32, of *wire.VersionCommand_CopyOf) keptCopy {
	kept := &picketv1.Document{
		Id: keys.CopyPrefix + rand.Text(), Title: doc.Title, Metadata: doc.Metadata, MetadataLists: doc.MetadataLists,
	}
	for _, chunk := range doc.Chunks {
		kept.Chunks = append(kept.Chunks, &picketv1.Chunk{Text: chunk.Text, Metadata: chunk.Metadata})
	}
	version := &wire.Version{Chunks: uint32(len(kept.Chunks)), RetractedChunks: blank}
	return keptCopy{&wire.VersionCommand_Put{Id: kept.Id, Version: version, CopyOf: of}, kept}
}

// lostCopy lists a version as kept, by a copy without content. So its loss is reported for as long as it would be kept.
func lostCopy(of *wire.VersionCommand_CopyOf) keptCopy {
	return keptCopy{put: &wire.VersionCommand_Put{Id: keys.CopyPrefix + rand.Text(), Version: &wire.Version{Retracted: true}, CopyOf: of}}
}

// storedCopy dates a copy that the store has. If that has been dropped meanwhile, the store sends the command back.
func storedCopy(of *wire.VersionCommand_CopyOf) keptCopy {
	stored := lostCopy(of)
	stored.put.Kept = true
	return stored
}

func (svc *Service) readVersions(ctx context.Context, ids ...string) (map[string]*wire.Version, error) {
	req, found := &wire.GetRequest{}, map[string]*wire.Version{}
	for _, id := range ids {
		req.Keys = append(req.Keys, keys.VersionKey(id))
	}
	ops, err := svc.GetLatest(ctx, token.Versions, req)
	for i := 0; i < len(ops) && err == nil; i++ {
		version := &wire.Version{}
		found[string(keys.Name(ops[i].Key))], err = version, version.UnmarshalVT(ops[i].Value)
	}
	return found, err
}

// addCopies adds to a put the copies of held documents' new versions, and of the versions that it supersedes if the
// cluster keeps those. Few documents are held, so it looks for holds only once the store has sent the put back.
func (svc *Service) addCopies(
	ctx context.Context, w *write, cmd *wire.VersionCommand, docs []*picketv1.Document, replanned bool,
) ([]*picketv1.Document, error) {
	read := svc.retention
	if replanned {
		read = svc.freshRetention
	}
	retention, err := read(ctx)
	if err != nil {
		return nil, err
	}
	keepsSuperseded := retention.KeepSuperseded > 0
	if w.dropsSuperseded = !replanned && !keepsSuperseded; w.dropsSuperseded {
		return docs, nil
	}
	ids, held, err := svc.heldAmongPuts(ctx, cmd, replanned)
	if err != nil {
		return nil, err
	}
	toKeep := slices.Collect(maps.Keys(held))
	if keepsSuperseded {
		toKeep = slices.Compact(slices.Sorted(slices.Values(slices.Concat(toKeep, ids, oldIDsOf(cmd)))))
	}
	stored, uncopied, err := svc.readWithCopies(ctx, toKeep)
	if err != nil {
		return nil, err
	}
	var minute uint64
	supersedes := func(put *wire.VersionCommand_Put) bool { return !held[put.Id] && replacesLive(put, stored[put.Id]) }
	var ended []string
	if keepsSuperseded {
		ended = endedBy(cmd, stored)
	}
	if len(ended) > 0 || keepsSuperseded && slices.ContainsFunc(cmd.Puts, supersedes) {
		if minute, err = svc.vouchedMinute(ctx); err != nil {
			return nil, err
		}
	}
	var copies []keptCopy
	var wanted []storedVersion
	replacing := map[string]*uint32{}
	keep := func(latest *wire.Version, of *wire.VersionCommand_CopyOf) {
		of.Number, of.Since, replacing[of.Id] = latest.Number, minute, of.Put
		if _, lacks := uncopied[of.Id]; lacks {
			wanted = append(wanted, storedVersion{Version: latest, of: of})
		} else {
			copies = append(copies, storedCopy(of))
		}
	}
	for i, put := range cmd.Puts {
		if put.Version == nil {
			continue
		}
		latest, of := stored[put.Id], &wire.VersionCommand_CopyOf{Id: put.Id, Put: new(uint32(i))}
		replacing[put.Id] = of.Put
		if put.Kept = held[put.Id]; put.Kept && !put.Version.Retracted {
			copies = append(copies, copyOf(asStored(put.Version, docs[i]), put.Version.RetractedChunks, of))
		}
		if !keepsSuperseded || put.Kept {
			continue
		}
		cmd.Seen = append(cmd.Seen, keys.AsSeen(put.Id, latest))
		if supersedes(put) {
			keep(latest, of)
		}
	}
	for _, id := range ended {
		cmd.Seen = append(cmd.Seen, keys.AsSeen(id, stored[id]))
		keep(stored[id], &wire.VersionCommand_CopyOf{Id: id, Put: new(uint32(0)), Ended: true})
	}
	maps.DeleteFunc(uncopied, func(id string, v uncopiedVersion) bool { return !held[id] || v.Retracted })
	wanted = append(wanted, svc.toCover(uncopied)...)
	for i, v := range wanted {
		wanted[i].replacedBy = replacing[v.of.Id]
	}
	old, err := svc.copyAll(ctx, wanted)
	return appendCopies(cmd, slices.Clone(docs), append(copies, old...)), err
}

// heldAmongPuts returns the ids of a command's puts, and those that are held. withHeirs adds the ones that it brings a hold to.
func (svc *Service) heldAmongPuts(ctx context.Context, cmd *wire.VersionCommand, withHeirs bool) (ids []string, held map[string]bool, err error) {
	for _, put := range cmd.Puts {
		ids = append(ids, put.Id)
	}
	held, err = svc.heldAmong(ctx, ids)
	if err == nil && withHeirs {
		err = svc.addHeirs(ctx, cmd, held)
	}
	return ids, held, err
}

// confirmKeeping sends back a write that was planned by a mirror which had yet to learn that versions are kept.
// It comes after staging, which the request's fence runs beside.
func (w *write) confirmKeeping(ctx context.Context) error {
	if !w.dropsSuperseded {
		return nil
	}
	retention, err := w.freshRetention(ctx)
	if err == nil && retention.KeepSuperseded > 0 {
		return refusal.Unavailable(versions.Replan, "the cluster has begun to keep superseded versions; send the request again")
	}
	return err
}

// replacesLive reports whether a put makes a new version over one that is not retracted.
func replacesLive(put *wire.VersionCommand_Put, stored *wire.Version) bool {
	return put.Version != nil && stored != nil && !stored.Retracted
}

// oldIDsOf returns the ids that a command's moves leave.
func oldIDsOf(cmd *wire.VersionCommand) (ids []string) {
	for _, move := range cmd.Moves {
		ids = append(ids, move.From)
	}
	return ids
}

// endedBy returns the ids whose live versions a command's moves take out of service. The moves' lines are yet to replace them.
// A held document's version is kept already.
func endedBy(cmd *wire.VersionCommand, stored map[string]*wire.Version) (ids []string) {
	proofs := map[string]*wire.VersionCommand_Proof{}
	for _, put := range cmd.Puts {
		proofs[put.Id] = put.Proof
	}
	for _, move := range cmd.Moves {
		v := stored[move.From]
		standing := feedmoves.StandingOf(v)
		if proof := proofs[move.From]; proof != nil {
			standing.LineAt, standing.Stays = proof.LineAt, proof.Stays
		}
		if move.Pending && v != nil && !v.Retracted && !v.Held && !standing.Outlasts(standing.EndOf(move.At)) && protocol.InForce(wire.MendsProtocol) {
			ids = append(ids, move.From)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(ids)))
}

// addHeirs adds to the held documents those that a load would bring a hold to, from the documents that it names.
func (svc *Service) addHeirs(ctx context.Context, cmd *wire.VersionCommand, held map[string]bool) error {
	if !versions.MakesLinks(cmd) {
		return nil
	}
	probe := &wire.VersionCommand{Notes: cmd.Notes, Moves: cmd.Moves, Screened: cmd.Screened}
	for _, put := range cmd.Puts {
		put = proto.CloneOf(put)
		put.BasedOn, put.ExpectedVersion = nil, nil // a dry run has no revision to compare them with
		probe.Puts = append(probe.Puts, put)
	}
	heirs, err := svc.wouldHold(ctx, probe)
	for _, id := range heirs {
		held[id] = true
	}
	if err != nil && !refusal.MayPass(err) {
		return nil // the commit gives that refusal, or the first answer to a repeat
	}
	return err
}

// vouchedMinute dates a kept version by the clocks of a majority. One wrong clock would have it dropped early, or never.
func (svc *Service) vouchedMinute(ctx context.Context) (uint64, error) {
	f, err := svc.Gate.Fence(ctx)
	return keys.Minute(time.UnixMicro(f.Time)), err
}

// appendCopies adds the copies to a command, and returns the content of all of its puts.
func appendCopies(cmd *wire.VersionCommand, docs []*picketv1.Document, copies []keptCopy) []*picketv1.Document {
	for _, c := range copies {
		cmd.Puts, docs = append(cmd.Puts, c.put), append(docs, c.doc)
	}
	return docs
}

// heldAmong returns those of the documents that have a hold.
func (svc *Service) heldAmong(ctx context.Context, ids []string) (map[string]bool, error) {
	req, held := &wire.GetRequest{}, map[string]bool{}
	for _, id := range ids {
		req.Keys = append(req.Keys, keys.Under(keys.HoldsPrefix, id))
	}
	ops, err := svc.GetLatest(ctx, token.Versions, req)
	for _, op := range ops {
		held[string(op.Key[len(keys.HoldsPrefix):])] = true
	}
	return held, err
}

// dropKept has the versions dropped whose time is up. It goes by a snapshot's time, which a majority's clocks vouch for.
func (svc *Service) dropKept(ctx context.Context) {
	epoch := func() time.Duration { return svc.Cluster.Config().Settings.StagingEpoch }
	for clock.SleepForSetting(ctx, epoch, nil) {
		for svc.sweepKept(ctx) {
			continue
		}
	}
}

// sweepKept reports whether it wrote anything.
func (svc *Service) sweepKept(ctx context.Context) bool {
	now, err := svc.Gate.SnapshotNow(ctx)
	if err != nil {
		return false
	}
	retention, err := svc.retention(ctx)
	if err != nil {
		return false
	}
	before := keys.Minute(time.UnixMicro(now.Time).Add(-retention.KeepSuperseded))
	next, err := svc.GetLatest(ctx, token.Versions, &wire.GetRequest{Keys: [][]byte{keys.NextMinuteKey}})
	if err != nil {
		return false
	}
	if len(next) == 0 || keys.ParseEpoch(next[0].Value) >= before {
		svc.sweepRefusal.Store(nil)
		return false
	}
	sweep := &wire.VersionCommand{Retention: &wire.VersionCommand_Retention{SweepBefore: before}}
	_, err = svc.ownWrite().commit(ctx, sweep, &wire.VersionResult{})
	if err == nil || !refusal.MayPass(err) {
		svc.sweepRefusal.Store(&err)
	}
	return err == nil
}

func (svc *Service) reportSweep(status *wire.NodeStatus) {
	if err := svc.sweepRefusal.Load(); err != nil && *err != nil {
		status.Faults = append(status.Faults, "kept versions whose time is up can't be dropped: "+refusal.Message(*err))
	}
}

// ownWrite is a write to the version store that no client has asked for.
func (svc *Service) ownWrite() *write {
	command := &wire.Command{RequestId: rand.Text(), Author: svc.Node.Name, Stamp: &wire.Point{}, Bulk: true}
	return &write{Service: svc, store: token.Versions, command: command}
}
