package audit_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/audit/verify"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestMain(m *testing.M) { rig.Main(m) }

func seeded(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }

var documents = flag.Int("documents", 100_000, "documents in BenchmarkAudit's stores")

var settle = flag.Duration("settle", 2*time.Minute, "how long the gateway gets to index the history")

var seconds = flag.Int("seconds", 100, "of searches and changes in BenchmarkAudit's past")

const users, groups, folders, rate = 45_000, 10_000, 200_000, 3000

// A storeLoader writes records straight into the stores, so that a full-size corpus needs no content.
type storeLoader struct {
	b       *testing.B
	session *operator.Session
	waiting [2][]*wire.RawWrite_Entry
	at      token.Pair
}

func (l *storeLoader) set(of token.Store, key, value []byte) {
	if l.waiting[of] = append(
		l.waiting[of],
		&wire.RawWrite_Entry{Key: key, Value: value},
	); len(
		l.waiting[of],
	) == 10_000 {
		l.flush(of)
	}
}

func (l *storeLoader) flush(of token.Store) {
	at, err := l.session.Write(l.b.Context(), of, operator.Write{Entries: l.waiting[of], Bulk: true})
	require.NoError(l.b, err)
	l.waiting[of], l.at[of] = nil, token.Point{History: at.History, Revision: at.Revision}
}

// flushAll returns a snapshot that has all that was set.
func (l *storeLoader) flushAll() token.Token {
	for _, of := range token.Stores {
		l.flush(of)
	}
	return token.Token{Pair: l.at, Time: time.Now().UnixMicro()}
}

func (l *storeLoader) fact(object string, relation keys.Relation, target, value string) {
	l.set(token.Permissions, keys.FactKey(object, relation, target), []byte(value))
}

func (l *storeLoader) version(doc int, content uint64) {
	value, err := (&wire.Version{Number: 1, Content: content, Chunks: 14}).MarshalVT()
	require.NoError(l.b, err)
	l.set(token.Versions, keys.VersionKey(fmt.Sprint("claim-", doc)), value)
}

// loadCompany gives each user about 60 principals and each document a chain of 7, and lets everyone see everything.
func (l *storeLoader) loadCompany() {
	random := seeded(1)
	for g := 1; g < groups; g++ {
		l.fact(fmt.Sprint("group:", g), keys.MemberOf, fmt.Sprint("group:", g/3), "")
	}
	for i := range users * 9 {
		l.fact(fmt.Sprint("user:", i/9), keys.MemberOf, fmt.Sprint("group:", random.IntN(groups)), "")
	}
	l.fact("folder:0", keys.Viewer, "group:0", "")
	for f := 1; f < folders; f++ {
		l.fact(fmt.Sprint("folder:", f), keys.Parent, "", fmt.Sprint(f/12))
		l.fact(fmt.Sprint("folder:", f), keys.Viewer, fmt.Sprint("group:", random.IntN(groups)), "")
	}
	for d := range *documents {
		l.fact(fmt.Sprint("doc:claim-", d), keys.Parent, "", fmt.Sprint(random.IntN(folders)))
		l.version(d, random.Uint64())
	}
}

// loadTrail writes a busy gateway's chain, and each second's changes. No document or user is more likely than another.
func (l *storeLoader) loadTrail(dir string) {
	random := seeded(2)
	w, err := trail.Create(
		trail.Options{Dir: trail.OnDisk(dir), Revision: func() uint64 { return l.at[token.Versions].Revision }},
	)
	require.NoError(l.b, err)
	for range *seconds {
		for range 500 {
			l.fact(
				fmt.Sprint("folder:", random.IntN(folders)),
				keys.Viewer,
				fmt.Sprint("user:", random.IntN(users)),
				"",
			)
		}
		for range 200 {
			l.version(random.IntN(*documents), random.Uint64())
		}
		l.flushAll()
		var appends sync.WaitGroup // they share their syncs
		for range rate {
			at := trail.Moment(token.Token{Pair: l.at, Time: time.Now().UnixMicro()})
			entry := &wire.TrailEntry{Caller: "admin", User: fmt.Sprint(random.IntN(users)), Snapshot: at, Floor: at}
			for range 10 {
				entry.Shown = append(entry.Shown, &wire.TrailEntry_Shown{
					Document: fmt.Sprint(
						"claim-",
						random.IntN(*documents),
					),
					Version: 1,
					Chunks:  []uint32{3},
					Hashes:  make([]byte, trail.TextHashSize),
				})
			}
			payload, _ := entry.MarshalVT()
			appends.Go(func() { _, _ = w.Append(l.b.Context(), at.Time, payload) }) // Close reports a failure
		}
		appends.Wait()
	}
	require.NoError(l.b, w.Close())
	anchor, _ := w.Head().Anchor(l.at[token.Versions].Revision, wire.Anchor_END_CLOSED).MarshalVT()
	l.set(token.Versions, trail.AnchorKey("gateway-0", w.Chain), anchor)
	l.flush(token.Versions)
}

func BenchmarkAudit(b *testing.B) {
	c := rig.Start(
		b,
		rig.Options{Options: cluster.Options{Gateways: 1, StoreReplicas: 1, Shards: 1, Replicas: 1}},
	)
	c.Kill(append(c.Role(cluster.Index), "gateway-0")...)
	session, err := operator.Open(b.Context(), c.Dir, io.Discard)
	require.NoError(b, err)
	defer session.Close()
	l := &storeLoader{b: b, session: session}
	l.loadCompany()
	loaded := l.flushAll()
	l.loadTrail(filepath.Join(c.ByRole(cluster.Gateway)[0].DataDir, "trail"))
	c.Start("gateway-0")
	rig.Eventually(b, "the gateway is ready", func() bool { return c.Status("gateway-0").GetReady() })
	api := client.Service(c.Client(client.Config{}), picketv1connect.NewAuditServiceClient)

	time.Sleep(*settle)
	b.Run("verify", func(b *testing.B) {
		for b.Loop() {
			cmd := exec.CommandContext(b.Context(), rig.Binary(b), "audit", "verify", "--dir", c.Dir, "--json")
			out, err := cmd.Output()
			require.NoError(b, err, "%s", out)
			var report verify.Report
			require.NoError(b, json.Unmarshal(out, &report))
			require.EqualValues(b, *seconds*rate, report.Responses)
			b.ReportMetric(float64(report.Responses)/report.Seconds, "responses/s")
			b.ReportMetric((cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()).Seconds(), "cpu-s")
			b.ReportMetric(float64(cmd.ProcessState.SysUsage().(*syscall.Rusage).Maxrss>>10), "peak-MiB")
		}
	})
	b.Run("explain", func(b *testing.B) {
		for random := seeded(3); b.Loop(); {
			why, err := api.Explain(
				b.Context(),
				&pb.ExplainRequest{
					User:       fmt.Sprint(random.IntN(users)),
					DocumentId: fmt.Sprint("claim-", random.IntN(*documents)),
				},
			)
			require.NoError(b, err)
			require.True(b, why.Allowed)
		}
	})
	b.Run("explain-the-past", func(b *testing.B) {
		secrets, err := c.GatewaySecrets()
		require.NoError(b, err)
		req := &pb.ExplainRequest{User: "7", DocumentId: "claim-7", Snapshot: token.NewCodec(secrets...).Encode(loaded)}
		for b.Loop() {
			why, err := api.Explain(b.Context(), req)
			require.NoError(b, err)
			require.True(b, why.Allowed)
		}
	})
	b.Run("changes", func(b *testing.B) {
		for b.Loop() {
			req, found := &pb.ListChangesRequest{Name: "doc:claim-12345"}, 0
			for more := true; more; more = req.PageToken != "" {
				page, err := api.ListChanges(b.Context(), req)
				require.NoError(b, err)
				req.PageToken, found = page.NextPageToken, found+len(page.Changes)
			}
			require.GreaterOrEqual(b, found, 2)
		}
	})
	b.Run("who-of-a-document-never-shown", func(b *testing.B) {
		for b.Loop() {
			saw, err := api.WhoSaw(b.Context(), &pb.WhoSawRequest{DocumentId: "unread"})
			require.NoError(b, err)
			require.Empty(b, saw.Problems)
		}
	})
	b.Run("who", func(b *testing.B) {
		for b.Loop() {
			saw, err := api.WhoSaw(b.Context(), &pb.WhoSawRequest{DocumentId: "claim-12345"})
			require.NoError(b, err)
			require.Empty(b, saw.Problems)
		}
	})
}
