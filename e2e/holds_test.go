package e2e

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// quickErasing has superseded and retracted text erased within a second or two.
func quickErasing() rig.Options {
	settings := cluster.Settings{StagingEpoch: 300 * time.Millisecond}
	return rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 1, Settings: settings}}
}

func (s session) tryHold(id, reason string) (*pb.HoldResponse, error) {
	return retentionOf(s).Hold(s.ctx(), &pb.HoldRequest{DocumentId: id, Reason: reason})
}

func (s session) hold(id, reason string) (partlyErased bool) {
	s.t.Helper()
	held, err := s.tryHold(id, reason)
	require.NoError(s.t, err)
	return held.PartlyErased
}

func (s session) release(id, reason string) {
	s.t.Helper()
	require.NoError(s.t, errorOf(retentionOf(s).ReleaseHold(s.ctx(), &pb.ReleaseHoldRequest{DocumentId: id, Reason: reason})))
}

func (s session) withdrawFiles(files ...*pb.WithdrawFilesRequest_File) error {
	loads := client.Service(s.Client, picketv1connect.NewLoadServiceClient)
	return errorOf(loads.WithdrawFiles(s.ctx(), &pb.WithdrawFilesRequest{Files: files}))
}

func (s session) move(from string, version uint64, to ...string) error {
	return s.withdrawFiles(&pb.WithdrawFilesRequest_File{DocumentId: from, Version: version, MovedTo: to[0], AlsoMovedTo: to[1:]})
}

// kept returns the text of a kept version's first chunk, or the code of the refusal.
func (s session) kept(id string, version uint64) string {
	found, err := retentionOf(s).ReadKept(s.ctx(), &pb.ReadKeptRequest{DocumentId: id, Version: version})
	if err != nil {
		return connect.CodeOf(err).String()
	}
	return found.Document.Chunks[0].Text
}

func TestAHoldKeepsTheVersionsOfEveryPlaceThatItReaches(t *testing.T) {
	c, s := start(t, quickErasing())
	put := func(ids ...string) {
		for _, id := range ids {
			s.put(doc(id, "first of "+id))
		}
	}
	must := func(err error) { require.NoError(t, err) }

	t.Log("the hold names the old id")
	put("a", "a2")
	must(s.move("a", 1, "a2"))
	s.hold("a", "matter")

	t.Log("a held file is merged into a stored one, which has moved on itself")
	put("b", "b2", "b3")
	s.hold("b", "matter")
	must(s.move("b2", 1, "b3"))
	must(s.move("b", 1, "b2"))

	t.Log("a held file is split into a stored part and a new one")
	put("c", "c2")
	s.hold("c", "matter")
	must(s.move("c", 1, "c2", "c3"))
	put("c3")

	t.Log("the hold comes between the withdrawal and the put")
	put("d")
	must(s.move("d", 1, "d2", "never put"))
	s.hold("d", "matter")
	put("d2")
	s.release("never put", "matter")

	t.Log("one request moves a file twice")
	put("e", "e2", "e3")
	s.hold("e", "matter")
	must(s.withdrawFiles(
		&pb.WithdrawFilesRequest_File{DocumentId: "e", Version: 1, MovedTo: "e2"},
		&pb.WithdrawFilesRequest_File{DocumentId: "e2", Version: 1, MovedTo: "e3"},
	))

	edited, retracted := []string{"a2", "c2", "c3"}, []string{"b3", "d2", "e3"}
	for _, id := range edited {
		s.put(doc(id, "second of "+id))
	}
	s.put(doc("unheld", "unheld wording"))
	s.retract(append(retracted, "unheld")...)
	awaitErased(t, c, "unheld wording")
	requireKept := func() {
		for _, id := range slices.Concat(edited, retracted, []string{"b", "c", "e", "e2"}) {
			require.Equal(t, "first of "+id, s.kept(id, 1))
		}
		for _, id := range edited {
			require.Equal(t, "second of "+id, s.kept(id, 2))
		}
	}
	requireKept()

	c.Kill(c.All()...)
	c.Start(c.All()...)
	c.WaitReady()
	requireKept()
}

func TestAHoldNeverTakesASilentShardForErasedText(t *testing.T) {
	c, s := start(t, smallest)
	s.put(doc("struck", "struck wording"), doc("old", "moving"), doc("new", "moved"))
	s.hold("old", "matter")
	s.retract("struck")
	c.Pause(c.Replicas(0)...)
	hasty := session{once(c, 0), t}
	var calls sync.WaitGroup
	var holdErr, moveErr error
	calls.Go(func() { _, holdErr = hasty.tryHold("struck", "matter") })
	calls.Go(func() { moveErr = hasty.move("old", 1, "new") })
	calls.Wait()
	refused(t, holdErr, connect.CodeUnavailable, "struck")
	refused(t, moveErr, connect.CodeUnavailable)
	s.retract("old") // which waits for no copy

	c.Resume(c.Replicas(0)...)
	c.WaitReady()
	require.False(t, s.hold("struck", "matter"))
	require.NoError(t, s.move("old", 1, "new"))
	require.Equal(t, "struck wording", s.kept("struck", 1))
	require.Equal(t, "moved", s.kept("new", 1))
}

func TestPutsThatRaceWithAHoldLoseNoCoveredVersion(t *testing.T) {
	_, s := start(t, quickErasing())
	const versions = 12
	for _, id := range each(6, "file %d") {
		s.put(doc("old "+id, "moving"), doc(id, "1"))
		s.hold("old "+id, "matter")
		var moving sync.WaitGroup
		var moveErr error
		moving.Go(func() { moveErr = s.move("old "+id, 1, id) })
		var covered []uint64 // the versions that were the latest while the hold was listed
		for version := uint64(1); version <= versions; version++ {
			if version == versions {
				moving.Wait()
			}
			list, err := retentionOf(s).ListKept(s.ctx(), &pb.ListKeptRequest{DocumentId: id})
			require.NoError(t, err)
			if len(list.Holds) > 0 {
				covered = append(covered, version)
			}
			s.put(doc(id, fmt.Sprint(version+1)))
		}
		require.NoError(t, moveErr)
		require.NotEmpty(t, covered)
		for _, version := range covered {
			require.Equal(t, fmt.Sprint(version), s.kept(id, version))
		}
	}
}

// storedCopy returns the id and the record of a kept version's copy.
func storedCopy(t *testing.T, o *operator.Session, id string, version uint64) (string, *wire.Version) {
	read := func(key []byte) []byte {
		fence, err := o.Stores[token.Versions].Fence(t.Context())
		require.NoError(t, err)
		found, err := o.Stores[token.Versions].Get(t.Context(), &wire.GetRequest{Keys: [][]byte{key}, AtLeast: fence.Revision})
		require.NoError(t, err)
		require.Len(t, found.Ops, 1)
		return found.Ops[0].Value
	}
	kept, record := &wire.KeptVersion{}, &wire.Version{}
	require.NoError(t, kept.UnmarshalVT(read(keys.KeptKey(id, version))))
	require.NoError(t, record.UnmarshalVT(read(keys.VersionKey(kept.Copy))))
	return kept.Copy, record
}

// writeAsEarlierRelease leaves records that no call can bring about any more.
func writeAsEarlierRelease(t *testing.T, o *operator.Session, entries ...*wire.RawWrite_Entry) {
	body, err := (&wire.VersionCommand{Raw: &wire.RawWrite{Entries: entries}}).MarshalVT()
	require.NoError(t, err)
	_, err = o.Stores[token.Versions].Write(within(t, rig.Patience), &wire.Command{Stamp: &wire.Point{}, Body: body})
	require.NoError(t, err)
}

func versionEntry(t *testing.T, id string, v *wire.Version) *wire.RawWrite_Entry {
	value, err := v.MarshalVT()
	require.NoError(t, err)
	return &wire.RawWrite_Entry{Key: keys.VersionKey(id), Value: value}
}

func TestNoCallReachesAKeptCopy(t *testing.T) {
	c, s := start(t, smallest)
	s.put(doc("claim", "admits liability"), doc("scrap", "nothing"))
	s.hold("claim", "matter")
	o := operate(t, c)
	id, before := storedCopy(t, o, "claim", 1)

	loads, ctx := client.Service(s.Client, picketv1connect.NewLoadServiceClient), s.ctx()
	describe := func(req *pb.DescribeDocumentsRequest) error { return errorOf(loads.DescribeDocuments(ctx, req)) }
	moved := docs(&pb.Document{Id: "heir", Chunks: []*pb.Chunk{{Text: "x"}}, MovedFrom: []string{id}})
	moved.Load = &pb.Load{}
	for field, err := range map[string]error{
		"prefix":        describe(&pb.DescribeDocumentsRequest{Prefix: keys.CopyPrefix}),
		"short prefix":  describe(&pb.DescribeDocumentsRequest{Prefix: id[:1]}),
		"long prefix":   describe(&pb.DescribeDocumentsRequest{Prefix: id}),
		"document_ids":  describe(&pb.DescribeDocumentsRequest{DocumentIds: []string{id}}),
		"withdrawal":    s.move(id, 1, "scrap"),
		"moved_to":      s.move("scrap", 1, id),
		"also_moved_to": s.move("scrap", 1, "claim", id),
		"moved_from":    errorOf(s.PutDocuments(ctx, moved)),
		"put":           errorOf(s.PutDocuments(ctx, docs(doc(id, "x")))),
		"retraction":    errorOf(s.RetractDocuments(ctx, retractions(id))),
		"expiry":        errorOf(s.SetExpiry(ctx, &pb.SetExpiryRequest{DocumentIds: []string{id}, NeverExpires: true})),
		"grant":         errorOf(s.WritePermissions(ctx, changes("doc:"+id+" viewer user:ana"))),
		"hold":          errorOf(s.tryHold(id, "matter")),
		"purge":         errorOf(retentionOf(s).Purge(ctx, &pb.PurgeRequest{DocumentId: id})),
	} {
		t.Run(field, func(t *testing.T) { refused(t, err, connect.CodeInvalidArgument, "reserved") })
	}

	t.Log("nor does a move that an earlier release stored")
	writeAsEarlierRelease(t, o, versionEntry(t, "stray", &wire.Version{Number: 1, Retracted: true, Withdrawn: true, MovedTo: id}))
	s.retract("stray")
	require.NoError(t, errorOf(retentionOf(s).Purge(ctx, &pb.PurgeRequest{DocumentId: "stray"})))
	_, after := storedCopy(t, o, "claim", 1)
	require.Equal(t, before.String(), after.String())
}

func TestStatusFailsWhileKeptTextIsLost(t *testing.T) {
	c, s := start(t, smallest)
	ids := []string{"retracted", "deleted", "uncopied", "replaced"}
	o, copies, records := operate(t, c), map[string]string{}, map[string]*wire.Version{}
	for _, id := range ids {
		s.put(doc(id, "wording of "+id))
		s.hold(id, "matter")
		copies[id], records[id] = storedCopy(t, o, id, 1)
	}
	records["retracted"].Retracted = true
	entries := []*wire.RawWrite_Entry{versionEntry(t, copies["retracted"], records["retracted"])}
	for _, id := range ids[1:] {
		entries = append(entries, &wire.RawWrite_Entry{Key: keys.VersionKey(copies[id]), Delete: true})
	}
	for _, id := range ids[2:] { // as if a hold had followed a file to them
		entries = append(entries, &wire.RawWrite_Entry{Key: keys.KeptKey(id, 1), Delete: true})
	}
	writeAsEarlierRelease(t, o, entries...)
	s.put(doc("replaced", "another wording"))
	require.Equal(t, "wording of replaced", s.kept("replaced", 1))

	awaitFailure := func(why string) {
		rig.Eventually(t, "status says "+why, func() bool {
			out, err := rig.Run(t, "status", "--dir", c.Dir)
			return err != nil && strings.Contains(out+err.Error(), why)
		})
	}
	awaitFailure(`version 1 of "deleted", version 1 of "retracted"`)
	require.Equal(t, "wording of uncopied", s.kept("uncopied", 1))
	s.release("retracted", "matter")
	s.release("deleted", "matter")
	c.WaitReady()

	t.Log("the only text that is left is kept text, and its shard loses every disk")
	s.retract(ids...)
	c.Kill(c.Replicas(0)...)
	c.Wipe(c.Replicas(0)...)
	c.Start(c.Replicas(0)...)
	awaitFailure("no index node that answers has all the content")
}

func TestAPurgeFindsAHeldFileThatAnEarlierReleaseMerged(t *testing.T) {
	c, s := start(t, smallest)
	s.put(doc("part", "admits liability"), doc("whole", "it admits liability, and more"))
	s.hold("part", "matter")
	merged := &wire.Version{Number: 1, Chunks: 1, Held: true, Retracted: true, Withdrawn: true, MovedTo: "whole"}
	writeAsEarlierRelease(t, operate(t, c), versionEntry(t, "part", merged))
	c.Stop("gateway-0")
	c.Start("gateway-0")
	c.WaitReady()
	_, err := retentionOf(s).Purge(s.ctx(), &pb.PurgeRequest{DocumentId: "whole"})
	refused(t, err, connect.CodeFailedPrecondition, `"part" is on legal hold`)
}

func TestAPurgesReceiptIsTrueOfEveryCopy(t *testing.T) {
	options := quickErasing()
	options.Settings.StagingEpoch, options.Settings.KeepSuperseded = time.Second, time.Hour
	c, s := start(t, options)
	purge := func(id string, receiptOnly bool) (*pb.PurgeReceipt, error) {
		return retentionOf(s).Purge(s.ctx(), &pb.PurgeRequest{DocumentId: id, ReceiptOnly: receiptOnly})
	}
	awaitReceipt := func(id string) (receipt *pb.PurgeReceipt) {
		rig.Eventually(t, id+" is erased", func() bool {
			var err error
			receipt, err = purge(id, true)
			require.NoError(t, err)
			return len(receipt.Erased) == 1
		})
		return receipt
	}

	t.Log("a hold that comes after the purge keeps only later versions")
	s.put(doc("late", "zebrawood"))
	require.NoError(t, errorOf(purge("late", false)))
	require.True(t, s.hold("late", "matter"))
	awaitReceipt("late")
	require.Equal(t, "not_found", s.kept("late", 1))
	require.Empty(t, holders(c, "zebrawood"))
	again := doc("late", "new wording")
	again.Reinstate = true
	s.put(again)
	s.retract("late")
	require.Equal(t, "new wording", s.kept("late", 2))
	refused(t, errorOf(purge("late", true)), connect.CodeNotFound, "put again")

	t.Log("files are merged, and another file takes one's old place")
	s.put(doc("held", "quillfeather"), doc("reused", "yellowhammer"))
	s.put(doc("reused", "marzipan"))
	s.hold("held", "matter")
	backup := filepath.Join(t.TempDir(), "backup")
	mustRun(t, "backup", "--dir", c.Dir, backup)
	s.put(doc("merged", "quillfeather and marzipan"), doc("newcomer", "osprey"))
	s.put(doc("newcomer", "kestrel"))
	require.NoError(t, s.move("held", 1, "merged"))
	require.NoError(t, s.move("reused", 2, "merged"))
	require.NoError(t, s.move("newcomer", 2, "reused"))
	s.put(doc("reused", "kestrel"))
	s.release("merged", "matter")
	refused(t, errorOf(purge("merged", false)), connect.CodeFailedPrecondition, `"held" is on legal hold`)
	s.release("held", "matter")
	require.NoError(t, errorOf(purge("merged", false)))
	receipt := awaitReceipt("merged")
	for _, text := range []string{"quillfeather", "yellowhammer", "marzipan"} {
		require.Empty(t, holders(c, text), text)
	}
	require.Len(t, receipt.Backups, 1, "it has the files under their old ids")
	require.Equal(t, "osprey", s.kept("newcomer", 1))
	require.NotEmpty(t, holders(c, "kestrel"))
}

func TestOfAHoldAndAPurgeAtOnceOnlyOneHasTheText(t *testing.T) {
	c, s := start(t, smallest)
	ids, purged := each(20, "patient-%02d"), map[string]bool{}
	for _, id := range ids {
		s.put(doc(id, "diagnosis of "+id))
		var holding sync.WaitGroup
		var holdErr error
		holding.Go(func() { _, holdErr = s.tryHold(id, "matter") })
		_, err := retentionOf(s).Purge(s.ctx(), &pb.PurgeRequest{DocumentId: id})
		holding.Wait()
		require.NoError(t, holdErr)
		if purged[id] = err == nil; !purged[id] {
			refused(t, err, connect.CodeFailedPrecondition, "legal hold")
			require.Equal(t, "diagnosis of "+id, s.kept(id, 1))
		}
	}
	rig.Eventually(t, "every receipt is final", func() bool {
		for id, waiting := range purged {
			if !waiting {
				continue
			}
			receipt, err := retentionOf(s).Purge(s.ctx(), &pb.PurgeRequest{DocumentId: id, ReceiptOnly: true})
			require.NoError(t, err)
			if purged[id] = len(receipt.Erased) == 0; !purged[id] {
				require.Empty(t, holders(c, "diagnosis of "+id))
			}
		}
		return !slices.Contains(slices.Collect(maps.Values(purged)), true)
	})
}

func TestKeptVersionsOutliveTheirShard(t *testing.T) {
	c, s := start(t, quickErasing())
	ids := each(20, "claim-%02d")
	for _, id := range ids {
		s.put(doc(id, "first of "+id))
		s.hold(id, "matter")
		s.put(doc(id, "second of "+id))
	}
	s.retract(ids...)
	killOnce(t, c, func(string) bool {
		return strings.Contains(mustRun(t, "shard", "list", "--dir", c.Dir), "moving to")
	}, "shard", "add")
	c.Start(c.Replicas(1)...)
	mustRun(t, "shard", "add", "--dir", c.Dir)
	retired := c.Replicas(0)
	mustRun(t, "shard", "retire", "--dir", c.Dir, "0")
	c.Kill(retired...)
	c.Wipe(retired...)
	c.Reload()
	c.WaitReady()
	for _, id := range ids {
		require.Equal(t, "first of "+id, s.kept(id, 1))
		require.Equal(t, "second of "+id, s.kept(id, 2))
	}
}
