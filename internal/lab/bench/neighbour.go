package bench

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"larkmoor.example/picket/client"
	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/lab/bench/model"
)

// AllNoise stands for every kind of noise at once.
const AllNoise = "all"

// A neighbour has a key of its own, and misuses it for the length of a run.
type neighbour struct {
	run     *run
	config  client.Config
	client  *client.Client
	exports picketv1connect.ExportServiceClient
	keys    picketv1connect.CredentialServiceClient // with the admin's key
	keyName string
	// bare sends what the client would not.
	bare *http.Transport

	noises []noise
	calls  []timings // by noise
	// log has a sample of its searches, which are checked like any others.
	log     model.Log
	revoked time.Duration
}

// A NeighbourReport says how the noisy neighbour fared. No other figure of a report counts its calls.
type NeighbourReport struct {
	Calls []NoiseReport `json:"calls"`
	// KeyRevoked is how long it took to revoke its key, while it was still calling.
	KeyRevoked Millis `json:"key_revoked_ms"`
}

// A NoiseReport sums up the neighbour's calls of one sort that ended in the timed part of a run.
type NoiseReport struct {
	Name    string `json:"name"`
	Callers int    `json:"callers"`
	// Answered leaves out the calls that Failed counts.
	Answered Latency `json:"answered"`
	Failed   int     `json:"failed"`
}

// newNeighbour makes the neighbour's key, and the document that it reads.
func (r *run) newNeighbour(ctx context.Context) (*neighbour, error) {
	cluster, ok := r.system.(*Cluster)
	if !ok {
		return nil, errors.New("--neighbour needs a Picket cluster")
	}
	n := &neighbour{
		run: r, config: cluster.config, keyName: "bench-neighbour-" + strings.ToLower(rand.Text()),
		keys: client.Service(cluster.client, picketv1connect.NewCredentialServiceClient),
	}
	for _, noise := range noises {
		if slices.Contains(r.Neighbour, noise.kind) || slices.Contains(r.Neighbour, AllNoise) {
			n.noises = append(n.noises, noise)
		}
	}
	n.calls = make([]timings, len(n.noises))
	if err := putLargeDocument(ctx, r.system, r.world); err != nil {
		return nil, err
	}
	key, err := n.keys.CreateKey(ctx, &picketv1.CreateKeyRequest{
		Name: n.keyName, Scopes: []string{"search", "permissions", "documents"}, RequestId: rand.Text(),
	})
	if err != nil {
		return nil, fmt.Errorf("making the neighbour's key: %w", err)
	}
	n.config.Key = key.Secret
	n.config.MaxReads = 1 << 20 // a bad neighbour's client sheds nothing
	if n.client, err = client.New(n.config); err != nil {
		return nil, err
	}
	n.exports = client.Service(n.client, picketv1connect.NewExportServiceClient)
	n.bare, err = bareTransport(n.config.CAFile)
	return n, err
}

func bareTransport(caFile string) (*http.Transport, error) {
	if caFile == "" {
		return &http.Transport{}, nil
	}
	certificates, err := os.ReadFile(caFile)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(certificates)
	return &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}, err
}

// makeNoise runs until more ends. Each caller sends its next call as soon as the last has ended, however it ended.
func (n *neighbour) makeNoise(ctx, more context.Context) {
	defer n.client.Close()
	calling, stop := context.WithCancel(ctx)
	var callers sync.WaitGroup
	defer callers.Wait()
	defer stop()
	for i, noise := range n.noises {
		for caller := range noise.callers {
			callers.Go(func() {
				for round := 0; calling.Err() == nil; round++ {
					began := time.Now()
					switch err := noise.call(n, calling, turn{caller, round}); {
					case err == nil:
						n.calls[i].add(time.Now(), time.Since(began))
					case more.Err() == nil:
						n.calls[i].add(time.Now(), forever)
					}
				}
			})
		}
	}
	<-more.Done()
	n.revokeKey(ctx)
}

// revokeKey runs even if the run was interrupted, so that no working key stays behind.
func (n *neighbour) revokeKey(ctx context.Context) {
	began := time.Now()
	_, err := persist(context.WithoutCancel(ctx), n.keys.RevokeKey, &picketv1.RevokeKeyRequest{Name: n.keyName})
	if err != nil {
		n.run.abort(fmt.Errorf("revoking the key %s: %w", n.keyName, err))
	}
	n.revoked = time.Since(began)
}

func (n *neighbour) report(start, end time.Time) *NeighbourReport {
	report := &NeighbourReport{KeyRevoked: millis(n.revoked)}
	for i, noise := range n.noises {
		times := n.calls[i].within(start, end)
		answered := slices.DeleteFunc(slices.Clone(times), func(took time.Duration) bool { return took == forever })
		report.Calls = append(report.Calls, NoiseReport{
			Name: noise.name, Callers: noise.callers, Answered: summarise(answered), Failed: len(times) - len(answered),
		})
	}
	return report
}
