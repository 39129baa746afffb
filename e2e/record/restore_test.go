package record

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/clustertest"
)

// restore loads a backup into a cluster of another shape, while its nodes
// crash and clients knock, and compares the outcome with the model.
func restore(t *testing.T, j *judge, b backup, rng *rand.Rand) {
	c := clustertest.Start(t, clustertest.Options{Options: cluster.Options{Shards: 1, Replicas: 3, StoreReplicas: 3, Gateways: 2}})
	gateways, admin := dial(t, c)
	running, stop := context.WithCancel(t.Context())
	l := &load{record: &record{counts: map[string]int{}}, gateways: gateways, admin: admin, seeds: rng, running: running}
	defer l.workers.Wait()
	defer stop()
	for _, g := range gateways {
		l.repeat(5*time.Millisecond, func(rng *rand.Rand) {
			r, err := g.search(admin, attempt, &pb.SearchRequest{User: pick(rng, readers), Vector: vector(rng)})
			if rng.IntN(2) == 0 {
				r, err = g.get(admin, attempt, "steady", pick(rng, steady))
			}
			l.add(func() {
				j.expect("restore is held", len(r.results) == 0 && (err == nil || transient(err)), "%v, %v", r.results, err)
			})
		})
	}

	restored := make(chan error, 1)
	go func() {
		var err error
		for range 10 {
			if _, err = clustertest.Run(t, "restore", "--dir", c.Dir, b.dir); err == nil {
				break
			}
			t.Log(err)
			time.Sleep(time.Second)
		}
		restored <- err
	}()
	for range 3 {
		time.Sleep(time.Duration(rng.IntN(80)) * time.Millisecond)
		name := pick(rng, c.All())
		c.Kill(name)
		c.Start(name)
	}
	require.NoError(t, <-restored)

	// The hold outlasts a crash of every node.
	c.Kill(c.All()...)
	c.Start(c.All()...)
	for _, g := range gateways {
		clustertest.Eventually(t, "the gateway says that it is held", func() bool {
			_, err := g.get(admin, attempt, "steady", steady[0])
			refusal, ok := err.(*connect.Error) //nolint:errorlint // the generated client doesn't wrap
			return ok && refusal.Meta().Get("Picket-Reason") == "HELD"
		})
	}
	stop()
	l.workers.Wait()
	_, err := clustertest.Run(t, "release", "--dir", c.Dir)
	require.NoError(t, err)
	c.WaitReady()
	compareRestored(t, j, b, pick(rng, gateways), admin, rng)
}

func compareRestored(t *testing.T, j *judge, b backup, g gateway, admin *key, rng *rand.Rand) {
	rules, state := j.at(b.at)
	j.expect("restore equals the backup", maps.Equal(rules.flat(), withoutMarks(g.listRules(t, admin))), "the permissions differ")
	for _, stored := range must(t, admin, g.FetchDocuments, &pb.FetchDocumentsRequest{DocumentIds: documents}).Documents {
		v := state[stored.Id]
		same := stored.Version == v.number && (stored.ExpiresAt == nil) == v.expires.IsZero() && (v.expires.IsZero() || stored.ExpiresAt.AsTime().Equal(v.expires))
		var texts, want []string
		for _, chunk := range stored.GetContent().GetChunks() {
			texts = append(texts, chunk.Text)
		}
		for _, i := range v.live(time.Time{}) {
			want = append(want, v.content.Chunks[i].Text)
		}
		j.expect("restore equals the backup", same && slices.Equal(want, slices.DeleteFunc(texts, func(text string) bool { return text == "" })), "%v is not %+v", stored, v)
	}
	for _, user := range readers {
		r, err := g.search(admin, clustertest.Patience, &pb.SearchRequest{User: user, Vector: vector(rng), Limit: everything, RequireComplete: true})
		require.NoError(t, err)
		at := point{b.at.revision, g.decode(t, admin, r.snapshot).time}
		j.checkResults(r, at)
		visible := 0
		for id, v := range state {
			if rules.access(rules.principals(user), id).allowed() {
				visible += len(v.live(at.time))
			}
		}
		j.expect("restore equals the backup", len(r.results) == visible, "%s finds %d chunks of %d", user, len(r.results), visible)
	}
	for range 20 {
		old := pick(rng, slices.Collect(maps.Keys(j.points)))
		_, err := g.search(admin, clustertest.Patience, &pb.SearchRequest{User: "steady", Text: "flood", AtLeast: []string{old}})
		j.expect("restore refuses old tokens", connect.CodeOf(err) == connect.CodeInvalidArgument, "%v", err)
	}
	for i, k := range j.keys {
		_, err := g.search(k, clustertest.Patience, &pb.SearchRequest{User: "steady", Text: "flood"})
		if i == 0 {
			assert.NoError(t, err, "the assistant's key was never revoked")
		} else if k.revoked.end.Before(b.start) {
			j.expect("restore keeps keys revoked", connect.CodeOf(err) == connect.CodeUnauthenticated || connect.CodeOf(err) == connect.CodePermissionDenied && !k.may("Search"), "%s: %v", k.name, err)
		}
	}
}
