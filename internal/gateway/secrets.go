package gateway

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"larkmoor.example/picket/internal/cluster/keyring"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/content"
	"larkmoor.example/picket/internal/gateway/calls"
	"larkmoor.example/picket/internal/keys"
	"larkmoor.example/picket/internal/refusal"
	"larkmoor.example/picket/internal/transport"
	"larkmoor.example/picket/internal/wire"
)

const (
	// reloadSecretsAfter paces a gateway that can't load the cluster's secrets.
	reloadSecretsAfter = 250 * time.Millisecond
	// sealSamples is how many documents are tried to tell whether a secret is the cluster's.
	sealSamples = 8
	// resampleAfter is long, since a scan that is broken off keeps one of the store's cursors for a while.
	resampleAfter = 10 * time.Second
)

// secrets follows the version store's list of the cluster's secrets (see package keyring).
type secrets struct {
	ring   keyring.Ring
	loaded atomic.Pointer[loadedSecrets]

	// mu is held while loading, and guards the rest.
	mu      sync.Mutex
	samples []sealSample
	sampled time.Time
}

// loadedSecrets is the outcome of one attempt to load a list.
type loadedSecrets struct {
	// list is nil until the gateway has seen one. It then goes by its own file, and seals nothing.
	list []byte
	// newestFirst are the secrets in use, which an attempt that finds none doesn't change.
	newestFirst [][]byte
	problem     error
	// foreign says that the host has none of the list's secrets, so that no other gateway could read its tokens.
	foreign bool
	at      time.Time
}

// refusal returns the problem as an error of the caller's own, since each response adds its headers to one.
func (l *loadedSecrets) refusal() error {
	if l.problem == nil {
		return nil
	}
	return refusal.Unavailable(refusal.WrongSecret, "%s", refusal.Message(l.problem))
}

type sealSample struct {
	key   content.Key
	shard int
}

// startSecrets goes by this host's file until the list is known. It signs with the oldest secret, which all have.
func (g *gateway) startSecrets(peers *transport.Peers) error {
	held, err := g.Cluster.Config().GatewaySecrets()
	if err != nil {
		return err
	}
	g.tokens, g.sealer = token.NewCodec(held...), content.NewSealer(held...)
	g.secrets.ring = keyring.Ring{Cluster: g.Cluster, Peer: peers.To}
	g.secrets.loaded.Store(&loadedSecrets{newestFirst: held})
	g.Server.Handle(wire.MethodShareSecrets, transport.Handler(g.secrets.ring.Serve))
	return nil
}

func (g *gateway) secretsInUse() [][]byte { return g.secrets.loaded.Load().newestFirst }

// followSecrets loads a list unless it, or a newer one, is loaded. A newer list starts with the older.
func (g *gateway) followSecrets(ctx context.Context, list []byte) *loadedSecrets {
	s := &g.secrets
	settled := func(l *loadedSecrets) bool {
		if l.problem != nil && bytes.Equal(l.list, list) {
			return time.Since(l.at) < reloadSecretsAfter
		}
		return bytes.HasPrefix(l.list, list)
	}
	if loaded := s.loaded.Load(); settled(loaded) {
		return loaded
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if loaded := s.loaded.Load(); settled(loaded) {
		return loaded
	}
	return g.loadSecrets(ctx, list)
}

// loadSecrets needs secrets.mu. Other requests wait for it and share its outcome, so it outlives its own.
func (g *gateway) loadSecrets(ctx context.Context, list []byte) *loadedSecrets {
	newestFirst, err := g.secrets.ring.Load(context.WithoutCancel(ctx), list)
	foreign := len(newestFirst) == 0
	if foreign {
		newestFirst = g.secretsInUse()
	}
	g.tokens.Use(newestFirst...)
	g.sealer.Use(newestFirst...)
	loaded := &loadedSecrets{list: list, newestFirst: newestFirst, problem: err, foreign: foreign, at: time.Now()}
	g.secrets.loaded.Store(loaded)
	return loaded
}

// recentSecrets follows the list in the mirror, if there is one.
func (g *gateway) recentSecrets(ctx context.Context) *loadedSecrets {
	list, _ := g.mirrored(token.Versions, keyring.ListKey, token.Point{})
	return g.followSecrets(ctx, list)
}

// signAs encodes a write's token with the secret that its outcome names. For a repeated request that is the secret
// of the gateway that took it first, which this one may have yet to learn of.
func (g *gateway) signAs(ctx context.Context, signer uint64, saved token.Token) (string, error) {
	if signer == 0 { // the request had no id, or an earlier release took it
		return g.tokens.Encode(saved), nil
	}
	if text, ok := g.tokens.EncodeAs(signer, saved); ok {
		return text, nil
	}
	list, err := g.latestList(ctx)
	if err == nil {
		err = g.followSecrets(ctx, list).refusal()
	}
	if text, ok := g.tokens.EncodeAs(signer, saved); ok {
		return text, nil
	}
	if err != nil {
		return "", refusal.Unavailable(refusal.WrongSecret, "the write is saved, but this gateway lacks the secret "+
			"of its token, so send it again with the same request_id: %s", refusal.Message(err))
	}
	// The secret is not among the cluster's, so no gateway would accept the first answer's token.
	return g.tokens.Encode(saved), nil
}

// checkSecret returns nil once this gateway is known to seal what every other can read.
func (g *gateway) checkSecret(ctx context.Context) error {
	list, _, err := g.control(ctx, token.Versions, keyring.ListKey)
	if err != nil {
		return err
	}
	if loaded := g.followSecrets(ctx, list); list != nil && bytes.Equal(loaded.list, list) {
		return loaded.refusal()
	}

	// There is no list yet, or the mirror is behind, or the store has lost writes. Only the store can say which.
	g.secrets.mu.Lock()
	defer g.secrets.mu.Unlock()
	if list, err = g.latestList(ctx); err == nil && list == nil {
		list, err = g.writeFirstList(ctx)
	}
	if err != nil {
		return err
	}
	if loaded := g.secrets.loaded.Load(); bytes.Equal(loaded.list, list) {
		return loaded.refusal()
	}
	return g.loadSecrets(ctx, list).refusal()
}

func (g *gateway) latestList(ctx context.Context) ([]byte, error) {
	latest, err := g.follower.Fence(ctx, token.Versions)
	if err != nil {
		return nil, err
	}
	return g.storedControl(ctx, token.Versions, keyring.ListKey, latest)
}

// writeFirstList returns the list of a cluster that had none: one that is new, or was made by a release
// that kept no list. This gateway's secret is listed only if it opens the content that is already there.
func (g *gateway) writeFirstList(ctx context.Context) ([]byte, error) {
	held, err := g.Cluster.Config().GatewaySecrets()
	if err != nil {
		return nil, err
	}
	slices.Reverse(held)
	g.sealer.Use(held...)
	if err := g.opensOldContent(ctx); err != nil {
		return nil, err
	}
	g.swapControl(ctx, token.Versions, keyring.ListKey, nil, keyring.EncodeList(held))
	list, err := g.latestList(ctx) // another gateway's may have won
	if err == nil && list == nil {
		err = refusal.Unavailable(refusal.CatchingUp, "the version store has yet to record the gateways' secret")
	}
	return list, err
}

func (g *gateway) opensOldContent(ctx context.Context) error {
	s := &g.secrets
	if len(s.samples) == 0 || time.Since(s.sampled) > resampleAfter {
		samples, err := g.sampleContent(ctx)
		if err != nil || len(samples) == 0 {
			return err
		}
		s.samples, s.sampled = samples, time.Now()
	}
	layout, err := g.currentLayout(ctx)
	if err != nil {
		return err
	}
	problem := refusal.Unavailable(refusal.CatchingUp, "waiting for the index nodes, to check the gateways' secret")
	for _, sample := range s.samples {
		_, err := g.index.FetchRemains(ctx, layout, sample.key, sample.shard)
		if err == nil {
			return nil
		}
		if refusal.ReasonOf(err) == refusal.WrongSecret {
			problem = keyring.ErrWrongSecret()
		}
	}
	return problem
}

// sampleContent returns the first few documents that have content.
func (g *gateway) sampleContent(ctx context.Context) (samples []sealSample, err error) {
	latest, err := g.Stores[token.Versions].Fence(ctx)
	if err != nil {
		return nil, err
	}
	errEnough := errors.New("enough")
	req := &wire.ScanRequest{Buckets: keys.Through(keys.Partitions - 1), AtLeast: latest.Revision}
	_, err = g.Stores[token.Versions].Scan(ctx, req, func(_ *wire.Position, ops []*wire.Op) error {
		for _, op := range ops {
			var version wire.Version
			if err := version.UnmarshalVT(op.Value); err != nil {
				return err
			}
			if version.Retracted {
				continue
			}
			key := content.Key{Doc: string(keys.Name(op.Key)), ID: version.Content}
			if samples = append(samples, sealSample{key, int(version.Shard)}); len(samples) == sealSamples {
				return errEnough
			}
		}
		return nil
	})
	if errors.Is(err, errEnough) {
		err = nil
	}
	return samples, err
}

// withSecrets refuses calls while this gateway lacks the secrets that they need. It repeats a call that
// may have met a token or content of a secret that the gateway learned of only meanwhile.
func (g *gateway) withSecrets(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		call := calls.Of(req.Spec().Procedure)
		switch {
		case call.Is(calls.Diagnoses):
			return next(ctx, req)
		case call.Is(calls.Seals):
			if err := g.checkSecret(ctx); err != nil {
				return nil, err
			}
		}
		before := g.secrets.loaded.Load()
		// A restriction doesn't wait for another attempt to fetch a secret that this gateway is known to have missed.
		// It needs one only to sign its token, and any of the cluster's will do for that.
		suffices := func(l *loadedSecrets) bool { return l.problem != nil && !l.foreign && call.Is(calls.Restricts) }
		if !suffices(before) && (before.problem != nil || !call.Is(calls.ForUser)) {
			if before = g.recentSecrets(ctx); before.problem != nil && !suffices(before) {
				return nil, before.refusal()
			}
		}
		resp, err := next(ctx, req)

		var after *loadedSecrets
		switch {
		case refusal.ReasonOf(err) == refusal.BadToken: // nothing was done
			list, unsure := g.freshControl(ctx, token.Versions, keyring.ListKey)
			if unsure != nil {
				return nil, unsure
			}
			after = g.followSecrets(ctx, list)
		case call.Is(calls.ForUser): // its snapshot has the list of all that it could have met
			after = g.recentSecrets(ctx)
		default:
			return resp, err
		}
		switch {
		case after.problem != nil:
			return nil, after.refusal()
		case after != before:
			return next(ctx, req)
		}
		return resp, err
	}
}
