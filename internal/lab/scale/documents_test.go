package scale

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"flag"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"larkmoor.example/picket/client"
	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/lab/bench/larkmoor"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

var (
	chunks   = flag.Int("chunks", 15_000_000, "the size of the corpus; 1500000000 makes 110M documents")
	restarts = flag.Int("restarts", 3, "how often the gateway is killed")
	serveFor = flag.Duration("serve", time.Minute, "how long the gateway serves before each kill")
)

// BenchmarkManyDocuments gives both stores, of one replica each, the records of the claims workload and its churn.
// It then kills a gateway again and again, and times its first answer. No content is stored, so no index node runs.
func BenchmarkManyDocuments(b *testing.B) {
	world, err := larkmoor.New(larkmoor.Config{Seed: 1, Chunks: *chunks, Claims: larkmoor.DefaultClaims(*chunks)})
	require.NoError(b, err)
	settings := cluster.Settings{HistoryKeep: 10 * time.Minute} // the load's history would double the disk
	s := openSite(b, cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 1, Settings: settings})
	stores := slices.Concat(s.ByRole(cluster.Permissions), s.ByRole(cluster.Versions))
	gateway, index := s.ByRole(cluster.Gateway)[0], s.ByRole(cluster.Index)[0]
	s.start(s.Nodes...) // the stores serve only once they have heard from their witnesses
	session, err := operator.Open(b.Context(), s.Dir, io.Discard)
	require.NoError(b, err)
	defer session.Close()
	rig.Eventually(b, "both stores serve", func() bool {
		_, permissionsErr := session.Stores[token.Permissions].Fence(b.Context())
		_, versionsErr := session.Stores[token.Versions].Fence(b.Context())
		return permissionsErr == nil && versionsErr == nil
	})
	if s.isNew { // a gateway gives the stores their settings
		require.NoError(b, session.AwaitRetention(b.Context()))
	}
	s.kill(gateway.Name)
	s.kill(index.Name)
	r := records{world, session}
	r.load(b, filepath.Join(s.Dir, "loaded"))

	ctx, stop := context.WithCancel(b.Context())
	var churning sync.WaitGroup
	defer churning.Wait()
	defer stop()
	churning.Go(func() { atRate(ctx, b, 500, r.flipToggle) })
	churning.Go(func() { atRate(ctx, b, 200, r.moveFolder) })
	churning.Go(func() { atRate(ctx, b, 200, r.changeDocument) })

	config, err := client.ConfigFromDir(s.Dir)
	require.NoError(b, err)
	for life := range *restarts + 1 {
		probe, began := r.newProbe(b), time.Now()
		s.start(gateway)
		asker := probe.awaitAnswer(b, config)
		took, atStart := time.Since(began), s.usage(gateway)
		times := probe.askOften(b, asker)
		asker.Close()
		used := s.usage(gateway)
		fmt.Printf("start %d: answered after %.1f s and %.1f s of CPU; %.2f GB, at most %.2f; checks p50 %v, p99 %v, longest %v\n",
			life, took.Seconds(), atStart.cpu.Seconds(), float64(used.resident)/1e9, float64(used.peak)/1e9,
			times[len(times)/2], times[len(times)*99/100], times[len(times)-1])
		s.kill(gateway.Name)
	}
	for _, node := range stores {
		fmt.Printf("%s: %d bytes a document on disk, and at most %.2f GB of memory\n",
			node.Name, bytesIn(node.DataDir)/int64(world.Documents), float64(s.usage(node).peak)/1e9)
	}
	fmt.Printf("%s: %d bytes a document on disk\n", gateway.Name, bytesIn(gateway.DataDir)/int64(world.Documents))
}

// atRate begins so many calls a second until ctx ends.
func atRate(ctx context.Context, b *testing.B, perSecond rate.Limit, call func(context.Context) error) {
	var calls errgroup.Group
	calls.SetLimit(256)
	for pace := rate.NewLimiter(perSecond, 10); pace.Wait(ctx) == nil; {
		calls.Go(func() error { return call(context.WithoutCancel(ctx)) })
	}
	if err := calls.Wait(); err != nil {
		b.Error(err)
	}
}

// records sends the stores the commands that a gateway would.
type records struct {
	world   *larkmoor.World
	session *operator.Session
}

func (r records) permit(ctx context.Context, changes larkmoor.Changes) error {
	request, err := (&picketv1.WritePermissionsRequest{Changes: changes, AllowUnknown: true}).MarshalVT()
	if err == nil {
		command := &wire.PermissionCommand{Request: request, MayLift: true}
		_, err = r.session.Send(ctx, token.Permissions, operator.Write{Bulk: len(changes) > 100}, command)
	}
	return err
}

func putOf(d *larkmoor.Doc) *wire.VersionCommand_Put {
	v := &wire.Version{Content: rand.Uint64(), Chunks: d.Chunks, Origin: wire.Version_ORIGIN_NAMED, TextDigest: make([]byte, 8)}
	_, _ = cryptorand.Read(v.TextDigest) // it never fails
	if d.Expires != larkmoor.Never {
		v.Expires = &d.Expires
	}
	return &wire.VersionCommand_Put{Id: larkmoor.DocumentID(d.ID), Version: v}
}

// load writes the records of claims and documents as a restore does, ready made and in the order of their keys, which
// is several times quicker than commands. It notes its progress in a file, so that a later run goes on from there.
func (r records) load(b *testing.B, progressFile string) {
	const namesAtOnce, stepsAtOnce = 4000, 1000
	ctx := b.Context()
	var steps []func() error
	for some := range slices.Chunk(r.world.Organisation(), 10_000) {
		steps = append(steps, func() error { return r.permit(ctx, some) })
	}
	for claims := range slices.Chunk(slices.Collect(byDigits(r.world.Claims)), namesAtOnce) {
		steps = append(steps, func() error { return r.writeRaw(ctx, token.Permissions, factsOf(r.world.ClaimRules(claims))) })
	}
	var partitions [keys.Partitions][]uint32
	for doc := range byDigits(r.world.Documents) {
		partition := keys.Partition(larkmoor.DocumentID(doc))
		partitions[partition] = append(partitions[partition], doc)
	}
	for _, partition := range partitions {
		for docs := range slices.Chunk(partition, namesAtOnce) {
			steps = append(steps, func() error { return r.loadDocuments(ctx, docs) })
		}
	}
	noted, _ := os.ReadFile(progressFile) // a new cluster has none
	done, _ := strconv.Atoi(string(noted))
	began := time.Now()
	for some := range slices.Chunk(steps[done:], stepsAtOnce) {
		var writers errgroup.Group
		writers.SetLimit(16)
		for _, step := range some {
			writers.Go(step)
		}
		require.NoError(b, writers.Wait())
		done += len(some)
		require.NoError(b, os.WriteFile(progressFile, []byte(strconv.Itoa(done)), 0o600))
		fmt.Printf("loaded %d%% of %d documents in %.0f s\n", 100*done/len(steps), r.world.Documents, time.Since(began).Seconds())
	}
}

// byDigits returns the numbers below an end, in the order of the names that are made of them.
func byDigits(end int) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		var extend func(prefix int) bool
		extend = func(prefix int) bool {
			for n := 10 * prefix; n < min(10*prefix+10, end); n++ {
				if !yield(uint32(n)) || n > 0 && !extend(n) {
					return false
				}
			}
			return true
		}
		extend(0)
	}
}

func (r records) loadDocuments(ctx context.Context, docs []uint32) error {
	var rules larkmoor.Changes
	var versions []*wire.RawWrite_Entry
	for _, doc := range docs {
		d := r.world.Doc(doc)
		put, revision := putOf(&d), 1+uint64(doc)/10_000
		put.Version.Number, put.Version.Written, put.Version.FirstWritten = 1, revision, revision
		value, err := put.Version.MarshalVT()
		if err != nil {
			return err
		}
		rules, versions = d.AppendRules(rules), append(versions, &wire.RawWrite_Entry{Key: keys.VersionKey(put.Id), Value: value})
	}
	return errors.Join(r.writeRaw(ctx, token.Permissions, factsOf(rules)), r.writeRaw(ctx, token.Versions, versions))
}

// factsOf returns what the permission store makes of new folders' and documents' rules.
func factsOf(changes larkmoor.Changes) (facts []*wire.RawWrite_Entry) {
	fact := func(object string, relation keys.Relation, subject string, target []byte) {
		value := keys.FactValue(target, []string{keys.ByHand})
		facts = append(facts, &wire.RawWrite_Entry{Key: keys.FactKey(object, relation, subject), Value: value})
	}
	for _, change := range changes {
		switch add, level := change.GetAdd(), change.GetSetLevel(); add.GetRelation() {
		case "parent":
			fact(add.Object, keys.Parent, "", []byte(strings.TrimPrefix(add.Subject, "folder:")))
		case "viewer":
			fact(add.Object, keys.Viewer, add.Subject, nil)
		case "blocked":
			fact(add.Object, keys.Blocked, add.Subject, nil)
		default:
			fact(level.Object, keys.Level, "", []byte{byte(level.GetLevel())})
		}
	}
	return facts
}

func (r records) writeRaw(ctx context.Context, to token.Store, entries []*wire.RawWrite_Entry) error {
	for _, entry := range entries {
		entry.OpensNothing, entry.ClosesNothing = true, true
	}
	_, err := r.session.Write(ctx, to, operator.Write{Entries: entries, Bulk: true})
	return err
}

func (r records) flipToggle(ctx context.Context) error {
	toggles := r.world.Toggles[larkmoor.FirstChurnToggle:]
	return r.permit(ctx, larkmoor.Changes{toggles[rand.IntN(len(toggles))].Change(rand.IntN(2) == 0)})
}

func (r records) moveFolder(ctx context.Context) error {
	return r.permit(ctx, r.world.Moves[rand.IntN(len(r.world.Moves))].Changes(rand.IntN(2) == 0))
}

// changeDocument makes no retractions, since a gateway would look for their text.
func (r records) changeDocument(ctx context.Context) error {
	d := r.world.Doc(r.world.Volatile[rand.IntN(len(r.world.Volatile))])
	_, err := r.session.Send(ctx, token.Versions, operator.Write{}, &wire.VersionCommand{Puts: []*wire.VersionCommand_Put{putOf(&d)}})
	return err
}

// A probe is a question about documents all over the corpus, with its right answer.
type probe struct {
	question *picketv1.CheckRequest
	allowed  []bool
}

// newProbe always asks about the same documents, and first grants or revokes each at random.
// So a gateway that answered from what it knew before would be wrong.
func (r records) newProbe(b *testing.B) probe {
	p := probe{question: &picketv1.CheckRequest{User: "probe"}}
	level := &picketv1.Level{Object: "user:probe", Level: new(uint32(255))}
	changes := larkmoor.Changes{{Change: &picketv1.PermissionChange_SetLevel{SetLevel: level}}}
	for doc := 0; doc < r.world.Documents; doc += r.world.Documents / 100 {
		if r.world.IsVolatile(uint32(doc)) || r.world.Doc(uint32(doc)).Expires != larkmoor.Never {
			continue
		}
		id, allowed := larkmoor.DocumentID(uint32(doc)), rand.IntN(2) == 0
		grant := &picketv1.Relationship{Object: "doc:" + id, Relation: "viewer", Subject: "user:probe"}
		change := &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Remove{Remove: grant}}
		if allowed {
			change.Change = &picketv1.PermissionChange_Add{Add: grant}
		}
		changes, p.allowed = append(changes, change), append(p.allowed, allowed)
		p.question.Citations = append(p.question.Citations, &picketv1.Citation{DocumentId: id, Version: 1})
	}
	require.NoError(b, r.permit(b.Context(), changes))
	return p
}

// awaitAnswer returns a client that has had an answer. Each attempt has a new one, which has learnt no backoff.
func (p probe) awaitAnswer(b *testing.B, config client.Config) *client.Client {
	for deadline := time.Now().Add(time.Hour); ; {
		asker, err := client.New(config)
		require.NoError(b, err)
		ctx, cancel := context.WithTimeout(b.Context(), 200*time.Millisecond)
		answer, err := asker.Check(ctx, p.question)
		cancel()
		if err == nil {
			require.Equal(b, p.allowed, answer.Allowed)
			return asker
		}
		asker.Close()
		require.True(b, time.Now().Before(deadline), "%v", err)
	}
}

// askOften returns the times of the answers, sorted.
func (p probe) askOften(b *testing.B, asker *client.Client) (times []time.Duration) {
	ctx, cancel := context.WithTimeout(b.Context(), *serveFor)
	defer cancel()
	var mu sync.Mutex
	atRate(ctx, b, 200, func(ctx context.Context) error {
		began := time.Now()
		answer, err := asker.Check(ctx, p.question)
		mu.Lock()
		defer mu.Unlock()
		times = append(times, time.Since(began).Round(10*time.Microsecond))
		if err == nil && !slices.Equal(answer.Allowed, p.allowed) {
			err = fmt.Errorf("a wrong answer: %v, and not %v", answer.Allowed, p.allowed)
		}
		return err
	})
	slices.Sort(times)
	return times
}
