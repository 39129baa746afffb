package write

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/protocol"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/gateway/view"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	remainsTimeout = 3 * time.Second
	// leastHurriedEpoch leaves a put time to commit while purges close staging epochs early.
	leastHurriedEpoch = 5 * time.Second
)

// Purge implements picketv1connect.RetentionServiceHandler. It is a retraction that also drops the kept versions.
// Index nodes erase what is retracted anyway, so one that is away does so when it returns.
func (svc *Service) Purge(ctx context.Context, req *picketv1.PurgeRequest) (*picketv1.PurgeReceipt, error) {
	if err := validate.Purge(req); err != nil {
		return nil, err
	}
	id := req.DocumentId
	if req.ReceiptOnly {
		return svc.receipt(ctx, id, nil, req.AllowPutSince)
	}
	record := &wire.PurgeRecord{Author: credential.Of(ctx).Name, Time: svc.Clock.Now().UnixMicro()}
	brief, cancel := context.WithTimeout(ctx, erasedTimeout)
	defer cancel()
	cmd := &wire.VersionCommand{
		Retracts:  []*wire.VersionCommand_Retract{{Id: id}},
		Notes:     svc.Loading().MarkRetracted(brief, []string{id}, []*picketv1.Retraction{{DocumentId: id}}),
		Retention: &wire.VersionCommand_Retention{Id: id, Purge: record},
		Also:      req.Also,
		Spare:     req.Spare,
	}
	w, err := svc.newWrite(ctx, token.Versions, req)
	if err != nil {
		return nil, err
	}
	if w.command.Source == keys.CatchUpSource && protocol.InForce(wire.RulesProtocol) {
		old := keys.OldPurgeIn(req.RequestId)
		record.RepeatsHistory, record.RepeatsRevision = old.History, old.Revision
	}
	var result wire.VersionResult
	_, err = w.commit(ctx, cmd, &result)
	if err = svc.noteIfAwaited(ctx, req, err); err != nil {
		return nil, err
	}
	return svc.receipt(ctx, id, result.Purge, result.Purge != nil)
}

// receipt speaks of the purge that a request has made, whatever has been put since. Without one it speaks of the
// document's last purge, and refuses if there has been text since, unless that is allowed.
func (svc *Service) receipt(ctx context.Context, id string, made *wire.PurgeRecord, allowPutSince bool) (*picketv1.PurgeReceipt, error) {
	found, err := loadBackend{svc}.Read(ctx, &wire.GetRequest{
		Keys:     [][]byte{keys.VersionKey(id), keys.Under(keys.PurgesPrefix, id), keys.Under(keys.PurgedPrefix, id)},
		Prefixes: [][]byte{keys.BackupsPrefix, keys.KeptPrefix(id)},
	})
	var version wire.Version
	purge := &wire.PurgeRecord{}
	var backups []*wire.BackupRecord
	var through uint64 // 0 if an earlier release purged it
	var kept []uint64
	for _, op := range found.GetOps() {
		switch {
		case bytes.HasPrefix(op.Key, keys.PurgesPrefix):
			err = cmp.Or(err, purge.UnmarshalVT(op.Value))
		case bytes.HasPrefix(op.Key, keys.PurgedPrefix):
			through, _ = binary.Uvarint(op.Value)
		case bytes.HasPrefix(op.Key, keys.KeptPrefix(id)):
			kept = append(kept, keys.KeptNumber(op.Key))
		case bytes.HasPrefix(op.Key, keys.BackupsPrefix):
			b := &wire.BackupRecord{}
			err = cmp.Or(err, b.UnmarshalVT(op.Value))
			b.Path = strings.ToValidUTF8(b.Path, "\uFFFD") // a directory's name may be any bytes, and a receipt's may not
			backups = append(backups, b)
		default:
			err = cmp.Or(err, version.UnmarshalVT(op.Value))
		}
	}
	putAgain := !version.Retracted || through != 0 && through != version.Number
	if purge = cmp.Or(made, purge); err != nil || purge.Time == 0 || putAgain && !allowPutSince {
		return nil, cmp.Or(err, errNoReceipt(id, through, putAgain))
	}
	isAnothers := func(number uint64) bool { return putAgain && number > through || slices.Contains(purge.Spared, number) }
	if kept = slices.DeleteFunc(kept, isAnothers); len(kept) > 0 {
		return nil, refusal.New(connect.CodeFailedPrecondition, refusal.Conflict,
			"versions %v of %q have been kept since its purge: release any hold, and purge it again", kept, id)
	}
	if purge.FirstWritten != nil {
		version.FirstWritten = *purge.FirstWritten
	}
	receipt := &picketv1.PurgeReceipt{DocumentId: id, Author: purge.Author, Time: view.Timestamp(purge.Time), OtherDocuments: purge.Others}
	if receipt.Caveats, err = svc.caveatsOfUnlistedCopies(ctx); err != nil {
		return nil, err
	}
	if putAgain {
		receipt.Caveats = append(receipt.Caveats, "The document has been put again since, and that version is not purged.")
	}
	receipt.Caveats = append(receipt.Caveats, svc.caveatsOfConnectors(ctx, append([]string{id}, purge.Others...))...)
	receipt.Caveats = append(receipt.Caveats, caveatsOfFormerDisks(svc.Cluster.Config())...)
	slices.SortFunc(backups, func(a, b *wire.BackupRecord) int { return cmp.Compare(a.Time, b.Time) })
	for _, b := range backups {
		if cameAfter(b, purge) {
			continue
		}
		// One of another history, or that never ended, may have anything.
		isArchive := b.LapseMs > 0
		if b.History != found.Position.Point.History || (isArchive || version.FirstWritten <= b.Revision) && b.Revision < purge.Revision {
			receipt.Caveats = append(receipt.Caveats, caveatOfArchive(b, purge)...)
			receipt.Backups = append(receipt.Backups, &picketv1.BackupRecord{Host: b.Host, Path: b.Path, Taken: view.Timestamp(b.Time)})
		}
	}
	asked := slices.Concat(purge.Copies, []string{id})
	if putAgain { // the purged versions are then among the content that no record names, which a node waits for too
		asked = slices.DeleteFunc(asked, func(doc string) bool { return doc == id })
	}
	svc.askWhatRemains(ctx, &wire.RemainsRequest{Documents: asked, Revision: purge.Revision}, receipt)
	return receipt, ctx.Err()
}

// cameAfter reports whether a backup was taken after a purge, in a cluster that this one was restored from.
func cameAfter(b *wire.BackupRecord, purge *wire.PurgeRecord) bool {
	return slices.ContainsFunc(purge.RestoredFrom, func(made *wire.Point) bool {
		includes := func(history, revision uint64) bool { return history == made.History && revision >= made.Revision }
		return made.History != 0 && (includes(b.History, b.Revision) || includes(b.Began.GetHistory(), b.Began.GetRevision()))
	})
}

func errNoReceipt(id string, purgedThrough uint64, putAgain bool) error {
	if purgedThrough != 0 && !putAgain {
		return refusal.New(connect.CodeNotFound, refusal.Unknown, "the last version of %q was purged along with another "+
			"document, whose receipt covers it. It has no receipt of its own until it is purged by this id", id)
	}
	return refusal.New(connect.CodeNotFound, refusal.Unknown, "%q has not been purged, or has been put again since", id)
}

// caveatOfArchive says when purged text will have left an archive.
func caveatOfArchive(b *wire.BackupRecord, purge *wire.PurgeRecord) []string {
	if b.LapseMs == 0 {
		return nil
	}
	lapses := time.UnixMicro(purge.Time).Add(time.Duration(b.LapseMs) * time.Millisecond).UTC().Format(time.RFC3339)
	return []string{fmt.Sprintf("The archive at %s may have it, encrypted. If this cluster goes on keeping that, it lapses "+
		"there at about %s, and the receipt then no longer names the archive.", b.Path, lapses)}
}

// caveatsOfConnectors names the shares among some ids' roots. A share's top requires its lease from before its first import.
// No purge waits for the permission store: if that is silent, any root may be a share's.
func (svc *Service) caveatsOfConnectors(ctx context.Context, ids []string) (caveats []string) {
	ctx, cancel := context.WithTimeout(ctx, remainsTimeout)
	defer cancel()
	seen := map[string]bool{}
	for _, id := range ids {
		root, _, hasRoot := strings.Cut(id, "/")
		if !hasRoot || seen[root] {
			continue
		}
		seen[root] = true
		key := keys.FactKey("folder:"+root, keys.Requires, keys.ConnectGroupPrefix+root)
		if ops, err := svc.GetLatest(ctx, token.Permissions, &wire.GetRequest{Keys: [][]byte{key}}); err != nil {
			caveats = append(caveats, fmt.Sprintf("If %s is a connected share, its connector may have a copy. The permission store can't say now.", root))
		} else if len(ops) > 0 {
			caveats = append(caveats, fmt.Sprintf("The connector of the source %s has a plain copy of the file in its --state, which "+
				"its next whole pass erases. The folder cache there may keep hashes of its sentences, and its text, encrypted with a key "+
				"that comes from the file; you may delete that folder. Picket deletes nothing at the share.", root))
		}
	}
	return caveats
}

// caveatsOfFormerDisks names the places that index nodes have left. A repair leaves one unasked, and the node keeps its name.
func caveatsOfFormerDisks(config *cluster.Config) []string {
	var places []string
	for _, place := range slices.Concat(config.Vacated, config.Affirmed) {
		if place.IsIndex() {
			places = append(places, place.Name+" at "+place.Addr)
		}
	}
	for _, revoked := range config.Revoked { // a node that was retired leaves no place on record
		if _, serves := config.Node(revoked.Name); !serves && (cluster.Place{Name: revoked.Name}).IsIndex() {
			places = append(places, revoked.Name)
		}
	}
	if len(places) == 0 {
		return nil
	}
	return []string{"Any disks that these nodes left behind may still have it: " + strings.Join(places, ", ") + "."}
}

// caveatsOfUnlistedCopies names the copies that the version store can't account for, as when it went back or was restored.
func (svc *Service) caveatsOfUnlistedCopies(ctx context.Context) (caveats []string, _ error) {
	recovered := keys.KeptPrefix(keys.RecoveredID)
	ops, err := svc.GetLatest(ctx, token.Versions, &wire.GetRequest{
		Keys: [][]byte{keys.LossKey, keys.RestoredKey, keys.SlowSearchKey, keys.LoggedTextKey}, Prefixes: [][]byte{keys.GapsPrefix, recovered},
	})
	for _, op := range ops {
		switch {
		case bytes.HasPrefix(op.Key, keys.GapsPrefix):
			caveats = append(caveats, fmt.Sprintf("The version store has lost its record of any backups taken %s. "+
				"Those may have it too.", keys.ParseGap(op.Key)))
		case bytes.Equal(op.Key, keys.RestoredKey):
			caveats = append(caveats, "This cluster was restored. The cluster before it may have taken later backups, of which this one "+
				"has no record. Those, and its disks, may have it too.")
		case bytes.Equal(op.Key, keys.SlowSearchKey) && !keys.ParseSlowSearch(op.Value).LoggedText:
		case bytes.Equal(op.Key, keys.SlowSearchKey), bytes.Equal(op.Key, keys.LoggedTextKey):
			caveats = append(caveats, "The gateways' logs from releases up to 0.3.1 have the text of slow searches, which may quote it.")
		case bytes.HasPrefix(op.Key, recovered):
			caveats = append(caveats, fmt.Sprintf("The kept versions of %q may have it, since nobody can tell whose they are.", keys.RecoveredID))
		default:
			caveats = append(caveats, "The version store has lost its latest writes, and with them its record of any backups taken then.")
		}
	}
	return slices.Compact(caveats), err
}

func (svc *Service) askWhatRemains(ctx context.Context, req *wire.RemainsRequest, receipt *picketv1.PurgeReceipt) {
	nodes := svc.Cluster.Config().ByRole(cluster.Index)
	answers := askEach[wire.RemainsResponse](ctx, svc, nodes, wire.MethodRemains, req)
	for i, node := range nodes {
		switch answer := answers[i]; {
		case answer == nil:
			receipt.Absent = append(receipt.Absent, node.Name)
		case answer.Erased:
			receipt.Erased = append(receipt.Erased, node.Name)
		default:
			receipt.Erasing = append(receipt.Erasing, node.Name)
		}
	}
	if slices.ContainsFunc(answers, (*wire.RemainsResponse).GetContent) {
		svc.hurryEpoch.Store(true) // a superseded version is erased only once its staging epoch has closed
	}
}
