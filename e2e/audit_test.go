package e2e

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/audit/verify"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/audit"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/wire"
)

func operate(t *testing.T, c *rig.Cluster) *operator.Session {
	s, err := operator.Open(t.Context(), c.Dir, io.Discard)
	require.NoError(t, err)
	t.Cleanup(s.Close)
	return s
}

func verified(t *testing.T, c *rig.Cluster, opts verify.Options) *verify.Report {
	t.Helper()
	report, err := verify.Run(within(t, rig.Patience), operate(t, c), opts)
	require.NoError(t, err)
	return report
}

func trailDir(c *rig.Cluster, gateway string) string {
	node, _ := c.Node(gateway)
	return filepath.Join(node.DataDir, "trail")
}

func (s session) whoSaw(id string) *pb.WhoSawResponse {
	s.t.Helper()
	found, err := client.Service(s.Client, picketv1connect.NewAuditServiceClient).WhoSaw(s.ctx(), &pb.WhoSawRequest{DocumentId: id})
	require.NoError(s.t, err)
	return found
}

func TestTheTrailHoldsEveryResponse(t *testing.T) {
	c, s := start(t, rig.Options{})
	s.search(everything("nobody"), s.share("ana", doc("memo", "flood clause", "hail clause"), doc("memo-2", "wind"))...)
	ctx, call := connect.NewClientContext(s.ctx())
	found, err := once(c, 0).Search(ctx, everything("ana"))
	require.NoError(t, err)
	open(t, c, 1).get("ana", "memo")
	s.put(doc("memo", "fire clause"))
	_, err = client.Service(s.Client, picketv1connect.NewExportServiceClient).FetchDocuments(s.ctx(), &pb.FetchDocumentsRequest{DocumentIds: []string{"memo", "none"}})
	require.NoError(t, err)
	s.permit("-doc:memo viewer user:ana")

	// What was sent outlives a crash at once after it.
	c.Kill(c.Role(cluster.Gateway)...)
	c.Start(c.Role(cluster.Gateway)...)
	c.WaitReady()
	saw := s.whoSaw("memo")
	require.Empty(t, saw.Problems)
	var calls []string
	for _, showing := range saw.Showings {
		calls = append(calls, fmt.Sprint(showing.Call, " ", showing.User, " ", showing.Version, " ", len(showing.Chunks)))
	}
	require.Subset(t, calls, []string{"FetchDocuments  2 1", "GetDocument ana 1 2", "Search ana 1 2"})
	first := saw.Showings[len(saw.Showings)-1]
	require.Equal(t, call.ResponseHeader().Get(audit.Header), first.ResponseId)
	require.Equal(t, found.Snapshot, first.Snapshot)

	rig.Eventually(t, "the crashed chains are anchored", func() bool {
		report := verified(t, c, verify.Options{AllText: true})
		require.Empty(t, report.Findings)
		require.GreaterOrEqual(t, report.Responses, int64(4))
		require.Positive(t, report.TextsCompared)
		return report.Unanchored == 0
	})
	for _, gateway := range c.Role(cluster.Gateway) {
		files, _ := filepath.Glob(filepath.Join(trailDir(c, gateway), "*"))
		for _, file := range files {
			data, err := os.ReadFile(file)
			require.NoError(t, err)
			require.NotContains(t, string(data), "clause")
		}
	}
	for want, args := range map[string][]string{
		"UNCERTAIN":             {"audit", "verify", "--from", "1h"},
		first.ResponseId:        {"audit", "who", "--doc", "memo"},
		"There are older ones":  {"audit", "who", "--doc", "memo", "--limit", "1"},
		"ana may not see memo":  {"explain", "--user", "ana", "--doc", "memo"},
		"ana may see version 1": {"explain", "--user", "ana", "--doc", "memo", "--at", first.Snapshot},
	} {
		out, err := rig.Run(t, append(args, "--dir", c.Dir)...)
		if args[0] == "audit" {
			require.ErrorContains(t, err, "exit status 3", "the range has the crash")
		} else {
			require.NoError(t, err)
		}
		require.Contains(t, out, want)
	}

	out, err := rig.Run(t, "audit", "verify", "--dir", c.Dir, "--to", "2001-01-01")
	require.ErrorContains(t, err, "findings")
	require.Contains(t, out, "NOTHING CHECKED")

	c.Kill("gateway-1")
	require.Equal(t, "gateway-1", s.whoSaw("memo").Problems[0].Gateway)
	_, err = rig.Run(t, "audit", "verify", "--dir", c.Dir)
	require.ErrorContains(t, err, "findings")
}

func TestTheAuditFindsWhatHappenedToBothCopies(t *testing.T) {
	c, s := start(t, rig.Options{Options: cluster.Options{Gateways: 1}})
	s.share("ana", doc("memo", "flood"))
	const gateway = "gateway-0"
	// Each case has a chain of its own, whose last entry is anchored.
	after := func(fault func(), want verify.Kind, messages ...string) {
		t.Helper()
		since := verify.Options{From: time.Now()}
		s.get("ana", "memo")
		require.True(t, verified(t, c, since).Passed)
		fault()
		removeCopies(t, c, gateway)
		c.Start(gateway)
		c.WaitReady()
		require.NotNil(t, s.get("ana", "memo"))
		report := verified(t, c, since)
		require.Equal(t, map[verify.Kind]int64{want: int64(len(messages))}, report.Counts, report)
		for i, message := range messages {
			require.Contains(t, report.Findings[i].Message, message)
			require.Contains(t, s.whoSaw("memo").String(), message)
		}
		c.Stop(gateway)
		c.Start(gateway)
		c.WaitReady()
	}
	after(func() {
		c.Stop(gateway)
		c.Damage(gateway, func(data []byte) []byte { return bytes.ReplaceAll(data, []byte("ana"), []byte("bob")) })
	}, verify.Edit, "entry 1 is damaged or edited")
	after(func() { c.Stop(gateway); c.Wipe(gateway) }, verify.Gap, "entry 1 is missing, for responses between")
	after(func() { c.Kill(gateway); c.Wipe(gateway) }, verify.Gap,
		"entry 1 is missing, for responses between", "may be missing: the gateway's disk was lost")
	after(func() {
		c.Kill(gateway)
		restore := c.CopyDisk(gateway)
		c.Start(gateway)
		c.WaitReady()
		s.get("ana", "memo")
		s.get("ana", "memo")
		c.Stop(gateway)
		restore()
	}, verify.Gap, "entries 1 to 2 are missing")
}

func TestAGatewayWithoutATrailRefusesReads(t *testing.T) {
	c, s := start(t, rig.Options{Options: cluster.Options{Gateways: 1}})
	s.share("ana", doc("memo", "flood"))
	c.Stop("gateway-0")
	dir := trailDir(c, "gateway-0")
	require.NoError(t, os.Rename(dir, dir+".away"))
	require.NoError(t, os.WriteFile(dir, nil, 0o600))
	c.Start("gateway-0")
	rig.Eventually(t, "a refusal for want of a trail", func() bool {
		_, err := once(c, 0).GetDocument(s.ctx(), &pb.GetDocumentRequest{User: "ana", DocumentId: "memo"})
		require.Error(t, err)
		return client.Reason(err) == "NO_TRAIL"
	})
	require.False(t, c.Status("gateway-0").Ready)
	s.permit("doc:memo viewer user:bo") // writes go on
	require.NoError(t, os.Remove(dir))
	require.NotNil(t, s.get("bo", "memo"))
}

func TestTheTrailEndsWithTheStoresHistory(t *testing.T) {
	settings := cluster.Settings{HistoryKeep: 2 * time.Second, StagingEpoch: 100 * time.Millisecond}
	c, s := start(t, rig.Options{Options: cluster.Options{Gateways: 1, Settings: settings}})
	s.share("ana", doc("old", "flood"), doc("new", "hail"))
	old := s.get("ana", "old")
	first := slices.Sorted(maps.Keys(trailFiles(trailDir(c, "gateway-0"))))[0]
	c.Stop("gateway-0")
	c.Start("gateway-0")
	rig.Eventually(t, "the old response is deleted", func() bool {
		s.get("ana", "new")
		return len(s.whoSaw("old").Showings) == 0
	})
	problems := s.whoSaw("new").Problems
	require.Len(t, problems, 1)
	require.Contains(t, problems[0].Message, "have outlived history_keep")
	for _, args := range [][]string{{"who", "--doc", "old"}, {"verify", "--from", "1h"}} {
		out, err := rig.Run(t, slices.Concat([]string{"audit"}, args, []string{"--dir", c.Dir})...)
		require.Error(t, err)
		require.NotContains(t, out, "No response")
	}
	rig.Eventually(t, "the copies are deleted too", func() bool {
		copies, _ := filepath.Glob(filepath.Join(c.Dir, "data", "*", "trail*", "*", first))
		return len(copies) == 0
	})
	_, err := client.Service(s.Client, picketv1connect.NewAuditServiceClient).Explain(s.ctx(), &pb.ExplainRequest{User: "ana", DocumentId: "old", Snapshot: old.Snapshot})
	refused(t, err, connect.CodeFailedPrecondition, "history_keep")
}

// A gateway that hears only the leader and a replica that has been left behind goes on answering, though the revision
// that it knows a majority to have applied stands still. That revision must not date its trail, which would age early.
func TestATrailIsDatedNoEarlierThanItsResponses(t *testing.T) {
	settings := cluster.Settings{HistoryKeep: 16 * time.Second} // a new segment every second
	c, s := start(t, rig.Options{Links: true, Options: cluster.Options{Gateways: 2, Settings: settings}})
	s.share("ana", doc("memo", "flood"))
	leader, followers := c.Leader(cluster.Versions)
	c.Cut(followers[:1], []string{leader, followers[1]})
	c.Cut([]string{"gateway-0"}, followers[1:])
	for i := range 5 { // through the other gateway, since a gateway's own writes move that revision on
		open(t, c, 1).put(doc("memo", fmt.Sprint("hail ", i)))
	}
	secrets, err := c.GatewaySecrets()
	require.NoError(t, err)
	reader := open(t, c, 0)
	read, err := token.NewCodec(secrets...).Decode(reader.get("ana", "memo").Snapshot)
	require.NoError(t, err)

	earlier := trailFiles(trailDir(c, "gateway-0"))
	rig.Eventually(t, "a new segment begins", func() bool {
		reader.get("ana", "memo")
		for name := range trailFiles(trailDir(c, "gateway-0")) {
			if segment, _ := trail.ParseName(name); earlier[name] == nil {
				require.GreaterOrEqual(t, segment.Revision, read.Pair[token.Versions].Revision)
				return true
			}
		}
		return false
	})
}

// A gateway may search its trail long after another passed the question on, when more of the trail has aged out.
func TestEachGatewaySaysWhatItsTrailNoLongerHas(t *testing.T) {
	settings := cluster.Settings{HistoryKeep: 2 * time.Second, StagingEpoch: 100 * time.Millisecond}
	c, s := start(t, rig.Options{Options: cluster.Options{Gateways: 1, Settings: settings}})
	s.share("ana", doc("old", "flood"), doc("new", "hail"))
	question := &pb.WhoSawRequest{DocumentId: "old", From: timestamppb.Now()}
	s.get("ana", "old")
	gateway, answer := operate(t, c).Peer("gateway-0"), &pb.WhoSawResponse{}
	rig.Eventually(t, "the old response is no longer listed", func() bool {
		s.get("ana", "new")
		answer.Reset()
		require.NoError(t, gateway.Call(s.ctx(), wire.MethodWhoSaw, question, answer))
		return len(answer.Showings) == 0
	})
	require.NotEmpty(t, answer.Problems)
	require.Contains(t, answer.Problems[0].Message, "have outlived history_keep")
}

// The test plays a faulty gateway: its chain is whole and anchored, and its responses are wrong.
func TestTheAuditFindsPlantedResponses(t *testing.T) {
	c, s := start(t, rig.Options{Options: cluster.Options{Gateways: 1}})
	secrets, err := c.GatewaySecrets()
	require.NoError(t, err)
	now := func() token.Token {
		at, err := token.NewCodec(secrets...).Decode(s.search(everything("nobody")).Snapshot)
		require.NoError(t, err)
		return at
	}
	s.share("ana", doc("memo", "flood", "hail"), doc("note", "wind"), doc("lapsed", "fire"), doc("redone", "one"))
	s.permit("doc:memo viewer user:bo")
	begun := time.Now()
	before := now()
	s.permit("-doc:memo viewer user:bo")
	s.put(doc("redone", "two"))
	s.expire(time.UnixMicro(before.Time), "lapsed")
	_, err = s.RetractDocuments(s.ctx(), &pb.RetractDocumentsRequest{Retractions: []*pb.Retraction{{DocumentId: "memo", Chunks: []uint32{1}, ExpectedVersion: new(uint64(1))}}})
	require.NoError(t, err)
	after := now()
	s.permit("doc:memo viewer user:bo") // the present must not excuse the past

	c.Stop("gateway-0") // or it would find the chain before its anchor is written
	w, err := trail.Create(trail.Options{Dir: trail.OnDisk(trailDir(c, "gateway-0")), Revision: func() uint64 { return before.Pair[token.Versions].Revision }})
	require.NoError(t, err)
	want := map[string]verify.Kind{}
	plant := func(kind verify.Kind, at token.Token, user, id string, chunk uint32, text string, spoil ...func(*wire.TrailEntry)) {
		entry := &wire.TrailEntry{Caller: "admin", User: user, Snapshot: trail.Moment(at),
			Shown: []*wire.TrailEntry_Shown{{Document: id, Version: 1, Chunks: []uint32{chunk}, Hashes: trail.AppendTextHash(nil, text)}}}
		for _, spoil := range spoil {
			spoil(entry)
		}
		payload, err := entry.MarshalVT()
		require.NoError(t, err)
		number, err := w.Append(t.Context(), at.Time, payload)
		require.NoError(t, err)
		if kind != "" {
			want[trail.ResponseID("gateway-0", w.Chain, number)] = kind
		}
	}
	plant("", after, "ana", "memo", 0, "flood")
	plant("", before, "bo", "memo", 1, "hail")
	plant("", before, "ana", "redone", 0, "one")
	plant(verify.Leak, after, "bo", "memo", 0, "flood")
	plant(verify.Leak, after, "ana", "memo", 1, "hail")
	plant(verify.Leak, after, "ana", "lapsed", 0, "fire")
	plant(verify.Leak, after, "ana", "redone", 0, "one")
	plant(verify.Leak, after, "ana", "note", 0, "wind", func(e *wire.TrailEntry) { e.Caller = "staff:bo" })
	plant(verify.WrongText, after, "ana", "note", 0, "rain")
	plant(verify.Stale, before, "bo", "memo", 0, "flood", func(e *wire.TrailEntry) { e.Floor = trail.Moment(token.OfWrite(0, after.Pair[0])) })
	plant(verify.Stale, before, "bo", "memo", 0, "flood", func(e *wire.TrailEntry) { e.Presented = []*wire.Moment{trail.Moment(after)} })
	// Its own gateway knew of no later write, as when it is fenced by a replica that has been replaced.
	plant(verify.Stale, before, "bo", "memo", 0, "flood", func(e *wire.TrailEntry) { e.BeganAfter = time.Now().Add(time.Minute).UnixMicro() })
	plant("", before, "bo", "memo", 0, "flood", func(e *wire.TrailEntry) { e.BeganAfter = begun.UnixMicro() })
	plant(verify.Stale, after, "ana", "note", 0, "wind", func(e *wire.TrailEntry) { e.Snapshot.Time-- })
	plant(verify.Torn, token.Token{Pair: token.Pair{before.Pair[0], after.Pair[1]}, Time: after.Time}, "bo", "memo", 0, "flood")
	plant(verify.Torn, after, "ana", "note", 0, "wind", func(e *wire.TrailEntry) { e.Snapshot.VersionHistory ^= 1 << 63 })
	plant(verify.WentBack, after, "ana", "note", 0, "wind", func(e *wire.TrailEntry) {
		e.Snapshot.VersionHistory = token.Successor(e.Snapshot.VersionHistory, 0)
	})
	require.NoError(t, w.Close())
	anchor, err := w.Head().Anchor(after.Pair[token.Versions].Revision, wire.Anchor_END_CLOSED).MarshalVT()
	require.NoError(t, err)
	_, err = operate(t, c).Write(s.ctx(), token.Versions, operator.Swap(trail.AnchorKey("gateway-0", w.Chain), nil, anchor))
	require.NoError(t, err)
	c.Start("gateway-0")
	c.WaitReady()

	report := verified(t, c, verify.Options{AllText: true})
	got := map[string]verify.Kind{}
	for _, f := range report.Findings {
		got[f.Where] = f.Kind
	}
	require.Equal(t, want, got, report)

	c.Kill(c.Role(cluster.Index)...)
	require.Contains(t, verified(t, c, verify.Options{AllText: true}).String(), `no node sent the text of "note"`)
}
