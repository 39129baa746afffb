package audit

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/base/durable"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
)

// When a whole cluster stops, the version store may be gone before a gateway's last anchor, and the chain would look
// like one that crashed. So the gateway also leaves that anchor on its own disk, for its next start to send. A disk
// that goes back loses the note along with the entries, so it never vouches for a shorter chain.

func (s *Service) closedPath() string { return filepath.Join(s.Node.DataDir, "trail-closed") }

// noteClosed must follow the chain's last entry.
func (s *Service) noteClosed(c *chain) error {
	note := &wire.ClosedChain{Format: 1, Chain: c.Chain, Anchor: c.Head().Anchor(0, wire.Anchor_END_CLOSED)}
	data, err := note.MarshalVT()
	if err == nil {
		err = renameio.WriteFile(s.closedPath(), data, 0o600, renameio.WithTempDir(s.Node.DataDir))
	}
	if err != nil {
		return fmt.Errorf("noting the end of its chain: %w", err)
	}
	return durable.SyncDir(s.Node.DataDir)
}

// anchorClosed ends the noted chain, if the store still has it open. Without a readable note, the tidier ends it as
// after a crash.
func (s *Service) anchorClosed(ctx context.Context) error {
	var note wire.ClosedChain
	data, err := os.ReadFile(s.closedPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil || note.UnmarshalVT(data) != nil || note.Format != 1 || note.Anchor == nil {
		s.Log.Warn("the note of the last clean stop can't be read, so that stop may count as a crash", "cause", err)
		return nil
	}
	anchors, err := trail.ReadAnchors(ctx, s.Stores[token.Versions])
	if err != nil {
		return err
	}
	stored, last := anchors.Latest(s.Node.Name, note.Chain), note.Anchor
	if stored == nil || stored.End != wire.Anchor_END_OPEN || stored.Number > last.Number {
		return nil
	}
	last.Began, last.Revision = stored.Began, anchors.Position.Point.Revision
	return s.writeAnchor(ctx, s.Node.Name, note.Chain, stored, last)
}
