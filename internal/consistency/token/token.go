// Package token writes and reads the opaque strings that name points in the stores' histories.
package token

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"slices"
	"strings"
	"sync/atomic"

	"connectrpc.com/connect"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/wire"
)

// Store is one of the two stores. It indexes a Pair.
type Store int

// The two stores.
const (
	Permissions Store = iota
	Versions
)

// Stores lists both, for loops.
var Stores = [...]Store{Permissions, Versions}

// Other returns the store that s is stamped with.
func (s Store) Other() Store { return 1 - s }

func (s Store) String() string { return [...]string{"permission store", "version store"}[s] }

// A Point is a revision in one history of a store. The zero Point is no bound at all.
type Point struct{ History, Revision uint64 }

// PointOf converts a point from its wire form. Nil is the zero Point.
func PointOf(p *wire.Point) Point { return Point{History: p.GetHistory(), Revision: p.GetRevision()} }

// Wire undoes PointOf.
func (p Point) Wire() *wire.Point { return &wire.Point{History: p.History, Revision: p.Revision} }

// A Pair is a point of each store.
type Pair [2]Point

// A Token is a write's point, with the rest zero, or a whole snapshot.
type Token struct {
	Pair Pair
	// Time is a snapshot's time, in microseconds since 1970.
	Time int64
}

// OfWrite returns the token of a write to one store.
func OfWrite(s Store, at Point) (t Token) {
	t.Pair[s] = at
	return t
}

// A token is the prefix, which names the format, then in base64 five
// big-endian numbers and the start of their HMAC.
const (
	prefix   = "pk1."
	bodySize = 5 * 8
	macSize  = 14
)

var encoding = base64.RawURLEncoding.Strict()

// A Codec signs tokens, so that a made-up revision is refused instead of waited for.
// Its copies share their keys.
type Codec struct{ keys *atomic.Pointer[[][]byte] }

// NewCodec returns a codec that uses the given secrets.
func NewCodec(secrets ...[]byte) Codec {
	c := Codec{keys: new(atomic.Pointer[[][]byte])}
	c.Use(secrets...)
	return c
}

// Use makes the codec sign with the first of the gateways' secrets, and accept what any of them signed.
func (c Codec) Use(secrets ...[]byte) {
	keys := make([][]byte, len(secrets))
	for i, secret := range secrets {
		keys[i] = sum(secret, []byte(prefix))
	}
	c.keys.Store(&keys)
}

func sum(key, data []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(data)
	return mac.Sum(nil)
}

// Signer names the secret that Encode now uses, and reveals nothing of it.
func (c Codec) Signer() uint64 { return signerOf((*c.keys.Load())[0]) }

func signerOf(key []byte) uint64 { return binary.BigEndian.Uint64(sum(key, []byte("signer"))) | 1 }

// Encode returns the string that clients see.
func (c Codec) Encode(t Token) string { return encode((*c.keys.Load())[0], t) }

// EncodeAs is Encode with the secret that some codec's Signer named. It reports whether this codec has that secret.
func (c Codec) EncodeAs(signer uint64, t Token) (text string, ok bool) {
	for _, key := range *c.keys.Load() {
		if signerOf(key) == signer {
			return encode(key, t), true
		}
	}
	return "", false
}

func encode(key []byte, t Token) string {
	body := make([]byte, 0, bodySize+macSize)
	p := t.Pair
	for _, n := range [...]uint64{p[0].History, p[0].Revision, p[1].History, p[1].Revision, uint64(t.Time)} {
		body = binary.BigEndian.AppendUint64(body, n)
	}
	return prefix + encoding.EncodeToString(append(body, sum(key, body)[:macSize]...))
}

// Decode refuses anything that Encode did not return under one of the secrets.
func (c Codec) Decode(text string) (Token, error) {
	encoded, ok := strings.CutPrefix(text, prefix)
	raw, err := encoding.DecodeString(encoded)
	signed := func(key []byte) bool { return hmac.Equal(raw[bodySize:], sum(key, raw[:bodySize])[:macSize]) }
	if !ok || err != nil || len(encoded) != encoding.EncodedLen(bodySize+macSize) || len(raw) != bodySize+macSize ||
		!slices.ContainsFunc(*c.keys.Load(), signed) {
		return Token{}, refusal.New(connect.CodeInvalidArgument, refusal.BadToken,
			"the token %.90q is damaged or another cluster's", text)
	}
	n := func(i int) uint64 { return binary.BigEndian.Uint64(raw[i*8:]) }
	return Token{Pair: Pair{{n(0), n(1)}, {n(2), n(3)}}, Time: int64(n(4))}, nil
}

// Covers reports whether p is in the same history as bound, and no older.
func (p Point) Covers(bound Point) bool {
	return bound == Point{} || p.History == bound.History && p.Revision >= bound.Revision
}

// Covers reports whether both points cover their bounds.
func (p Pair) Covers(bound Pair) bool { return p[0].Covers(bound[0]) && p[1].Covers(bound[1]) }

// Join returns the earliest token that covers both. It fails if they are of different histories.
func (t Token) Join(other Token) (joined Token, ok bool) {
	for s, point := range other.Pair {
		if !t.Pair[s].Covers(point) {
			if !point.Covers(t.Pair[s]) {
				return Token{}, false
			}
			t.Pair[s] = point
		}
	}
	t.Time = max(t.Time, other.Time)
	return t, true
}
