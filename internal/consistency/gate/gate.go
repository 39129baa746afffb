// Package gate is the only place where stored content becomes something that a response may hold.
//
// A request begins a [Read], which takes a fence and then gives a [Snapshot] no older than that. Only a Snapshot makes a
// [Passage], and only of a chunk that the rule allows there. What index nodes send is kept in a [Text] or a [Content],
// which prove that its seals matched and have no method that returns it. It is read only through a Passage of the same
// chunk, [Read.Document] or an [Export], each of which takes out the title and the metadata that a retraction withholds.
//
// These types have no exported fields, and their zero values show nothing. The linter (forbidigo, in .golangci.yml)
// keeps the code that serves reads from decoding content or reading the mirror by itself.
package gate

import (
	"context"
	"errors"

	"larkmoor.example/picket/internal/consistency/fence"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// A Gate serves all the reads of one gateway. It is safe for concurrent use.
type Gate struct {
	source  Source
	tokens  token.Codec
	compare CompareValues
	checks  sharedChecks
	// tiesVectors is set by TieVectors.
	tiesVectors bool
}

// TieVectors makes each copy of a document tell which text its vectors are for. Call it before the first read, if the
// cluster makes vectors itself.
func (g *Gate) TieVectors() { g.tiesVectors = true }

// CompareValues finds the values of a version's metadata that have its retracted text.
type CompareValues func(ctx context.Context, doc string, version uint64) (fingerprint.Marks, error)

// ErrReplaced is the error of a CompareValues whose version is no longer its document's latest.
var ErrReplaced = errors.New("the version has been replaced")

// New returns a gate whose snapshots come from source.
func New(source Source, tokens token.Codec, compare CompareValues) *Gate {
	return &Gate{source: source, tokens: tokens, compare: compare}
}

// Fence returns revisions that cover every write acknowledged before the call, and a time that the stores vouch for.
func (g *Gate) Fence(ctx context.Context) (fence.Fence, error) {
	return g.source.BeginFence()(ctx, token.Pair{})
}

// SnapshotNow returns the snapshot that a read without tokens would get.
func (g *Gate) SnapshotNow(ctx context.Context) (at token.Token, err error) {
	err = g.BeginProbe().At(ctx, func(snap *Snapshot) { at = snap.token })
	return at, err
}

// Serving returns the refusal that a read would get, if any.
func (g *Gate) Serving(ctx context.Context) error {
	_, err := g.SnapshotNow(ctx)
	return err
}
