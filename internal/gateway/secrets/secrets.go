// Package secrets keeps a gateway signing and sealing with the secrets that the version store lists.
package secrets

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster/keyring"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/calls"
	"larkmoor.example/picket/internal/gateway/view"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	// reloadSecretsAfter paces a gateway that can't load the cluster's secrets.
	reloadSecretsAfter = 250 * time.Millisecond
	// sealSamples is how many documents are tried to tell whether a secret is the cluster's.
	sealSamples = 8
	// resampleAfter is long, since a scan that is broken off keeps one of the store's cursors for a while.
	resampleAfter = 10 * time.Second
)

// A Keeper follows the version store's list of the cluster's secrets (see package keyring).
type Keeper struct {
	*view.View
	// SwapControl writes the first list. It must be set before the first call.
	SwapControl func(ctx context.Context, s token.Store, key, old, value []byte)

	ring   keyring.Ring
	loaded atomic.Pointer[Loaded]

	// mu is held while loading, and guards the rest.
	mu      sync.Mutex
	samples []sealSample
	sampled time.Time
}

// Loaded is the outcome of one attempt to load a list.
type Loaded struct {
	// list is nil until the gateway has seen one. It then goes by its own file, and seals nothing.
	list []byte
	// newestFirst are the secrets in use, which an attempt that finds none doesn't change.
	newestFirst [][]byte
	problem     error
	// Foreign says that the host has none of the list's secrets, so that no other gateway could read its tokens.
	Foreign bool
	at      time.Time
}

// Refusal returns the problem as an error of the caller's own, since each response adds its headers to one.
func (l *Loaded) Refusal() error {
	if l.problem == nil {
		return nil
	}
	return refusal.Unavailable(refusal.WrongSecret, "%s", refusal.Message(l.problem))
}

type sealSample struct {
	key   content.Key
	shard int
}

// New goes by this host's file until the list is known. It signs with the oldest secret, which all have.
func New(v *view.View, held [][]byte) *Keeper {
	k := &Keeper{View: v, ring: keyring.Ring{Cluster: v.Cluster, Peer: v.Peers.To}}
	k.loaded.Store(&Loaded{newestFirst: held})
	k.Server.Handle(wire.MethodShareSecrets, transport.Handler(k.ring.Serve))
	return k
}

func (k *Keeper) InUse() [][]byte { return k.loaded.Load().newestFirst }

// Listed returns the secrets of the mirror's list, newest first, or nil unless this gateway has them all.
func (k *Keeper) Listed(ctx context.Context) [][]byte {
	if loaded := k.Recent(ctx); loaded.list != nil && loaded.problem == nil {
		return loaded.newestFirst
	}
	return nil
}

// followSecrets loads a list unless it, or a newer one, is loaded. A newer list starts with the older.
func (k *Keeper) followSecrets(ctx context.Context, list []byte) *Loaded {
	settled := func(l *Loaded) bool {
		if l.problem != nil && bytes.Equal(l.list, list) {
			return time.Since(l.at) < reloadSecretsAfter
		}
		return bytes.HasPrefix(l.list, list)
	}
	if loaded := k.loaded.Load(); settled(loaded) {
		return loaded
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if loaded := k.loaded.Load(); settled(loaded) {
		return loaded
	}
	return k.loadSecrets(ctx, list)
}

// loadSecrets needs mu. Other requests wait for it and share its outcome, so it outlives its own.
func (k *Keeper) loadSecrets(ctx context.Context, list []byte) *Loaded {
	newestFirst, err := k.ring.Load(context.WithoutCancel(ctx), list)
	foreign := len(newestFirst) == 0
	if foreign {
		newestFirst = k.InUse()
	}
	k.Tokens.Use(newestFirst...)
	k.Sealer.Use(newestFirst...)
	loaded := &Loaded{list: list, newestFirst: newestFirst, problem: err, Foreign: foreign, at: time.Now()}
	k.loaded.Store(loaded)
	return loaded
}

// Recent follows the list in the mirror, if there is one.
func (k *Keeper) Recent(ctx context.Context) *Loaded {
	list, _ := k.Mirrored(token.Versions, keyring.ListKey, token.Point{})
	return k.followSecrets(ctx, list)
}

// SignAs encodes a write's token with the secret that its outcome names. For a repeated request that is the secret
// of the gateway that took it first, which this one may have yet to learn of.
func (k *Keeper) SignAs(ctx context.Context, signer uint64, saved token.Token) (string, error) {
	if signer == 0 { // the request had no id, or an earlier release took it
		return k.Tokens.Encode(saved), nil
	}
	if text, ok := k.Tokens.EncodeAs(signer, saved); ok {
		return text, nil
	}
	list, err := k.latestList(ctx)
	if err == nil {
		err = k.followSecrets(ctx, list).Refusal()
	}
	if text, ok := k.Tokens.EncodeAs(signer, saved); ok {
		return text, nil
	}
	if err != nil {
		return "", refusal.Unavailable(refusal.WrongSecret, "the write is saved, but this gateway lacks the secret "+
			"of its token, so send it again with the same request_id: %s", refusal.Message(err))
	}
	// The secret is not among the cluster's, so no gateway would accept the first answer's token.
	return k.Tokens.Encode(saved), nil
}

// Check returns nil once this gateway is known to seal what every other can read.
func (k *Keeper) Check(ctx context.Context) error {
	list, _, err := k.Control(ctx, token.Versions, keyring.ListKey)
	if err != nil {
		return err
	}
	if loaded := k.followSecrets(ctx, list); list != nil && bytes.Equal(loaded.list, list) {
		return loaded.Refusal()
	}

	// There is no list yet, or the mirror is behind, or the store has lost writes. Only the store can say which.
	k.mu.Lock()
	defer k.mu.Unlock()
	if list, err = k.latestList(ctx); err == nil && list == nil {
		list, err = k.writeFirstList(ctx)
	}
	if err != nil {
		return err
	}
	if loaded := k.loaded.Load(); bytes.Equal(loaded.list, list) {
		return loaded.Refusal()
	}
	return k.loadSecrets(ctx, list).Refusal()
}

func (k *Keeper) latestList(ctx context.Context) ([]byte, error) {
	latest, err := k.Follower.Fence(ctx, token.Versions)
	if err != nil {
		return nil, err
	}
	return k.StoredControl(ctx, token.Versions, keyring.ListKey, latest)
}

// writeFirstList returns the list of a cluster that had none: one that is new, or was made by a release
// that kept no list. This gateway's secret is listed only if it opens the content that is already there.
func (k *Keeper) writeFirstList(ctx context.Context) ([]byte, error) {
	held, err := k.Cluster.Config().GatewaySecrets()
	if err != nil {
		return nil, err
	}
	slices.Reverse(held)
	k.Sealer.Use(held...)
	if err := k.opensOldContent(ctx); err != nil {
		return nil, err
	}
	k.SwapControl(ctx, token.Versions, keyring.ListKey, nil, keyring.EncodeList(held))
	list, err := k.latestList(ctx) // another gateway's may have won
	if err == nil && list == nil {
		err = refusal.Unavailable(refusal.CatchingUp, "the version store has yet to record the gateways' secret")
	}
	return list, err
}

func (k *Keeper) opensOldContent(ctx context.Context) error {
	if len(k.samples) == 0 || time.Since(k.sampled) > resampleAfter {
		samples, err := k.sampleContent(ctx)
		if err != nil || len(samples) == 0 {
			return err
		}
		k.samples, k.sampled = samples, time.Now()
	}
	layout, err := k.CurrentLayout(ctx)
	if err != nil {
		return err
	}
	problem := refusal.Unavailable(refusal.CatchingUp, "waiting for the index nodes, to check the gateways' secret")
	for _, sample := range k.samples {
		_, err := k.Index.FetchRemains(ctx, layout, sample.key, sample.shard)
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
func (k *Keeper) sampleContent(ctx context.Context) (samples []sealSample, err error) {
	latest, err := k.Stores[token.Versions].Fence(ctx)
	if err != nil {
		return nil, err
	}
	errEnough := errors.New("enough")
	req := &wire.ScanRequest{Buckets: keys.Through(keys.Partitions - 1), AtLeast: latest.Revision}
	_, err = k.Stores[token.Versions].Scan(ctx, req, func(_ *wire.Position, ops []*wire.Op) error {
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

// Intercept refuses calls while this gateway lacks the secrets that they need. It repeats a call that
// may have met a token or content of a secret that the gateway learned of only meanwhile.
func (k *Keeper) Intercept(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		call := calls.Of(req.Spec().Procedure)
		switch {
		case call.Is(calls.Diagnoses):
			return next(ctx, req)
		case call.Is(calls.Seals):
			if err := k.Check(ctx); err != nil {
				return nil, err
			}
		}
		before := k.loaded.Load()
		// A restriction doesn't wait for another attempt to fetch a secret that this gateway is known to have missed.
		// It needs one only to sign its token, and any of the cluster's will do for that.
		suffices := func(l *Loaded) bool { return l.problem != nil && !l.Foreign && call.Is(calls.Restricts) }
		if !suffices(before) && (before.problem != nil || !call.Is(calls.ForUser)) {
			if before = k.Recent(ctx); before.problem != nil && !suffices(before) {
				return nil, before.Refusal()
			}
		}
		resp, err := next(ctx, req)

		var after *Loaded
		switch {
		case refusal.ReasonOf(err) == refusal.BadToken: // nothing was done
			list, unsure := k.FreshControl(ctx, token.Versions, keyring.ListKey)
			if unsure != nil {
				return nil, unsure
			}
			after = k.followSecrets(ctx, list)
		case call.Is(calls.ForUser): // its snapshot has the list of all that it could have met
			after = k.Recent(ctx)
		default:
			return resp, err
		}
		switch {
		case after.problem != nil:
			return nil, after.Refusal()
		case after != before:
			return next(ctx, req)
		}
		return resp, err
	}
}
