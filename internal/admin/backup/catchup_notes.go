package backup

import (
	"bytes"
	"context"
	"errors"
	"time"

	"larkmoor.example/picket/internal/admin/importer/rules"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/keys"
)

// sourceNotes brings in what each feed loaded after the backup, so that a file that was stale in the old cluster is stale here.
func (c *catchUp) sourceNotes(ctx context.Context, old *survivor, ours *edits) error {
	out := c.writer(ctx, token.Permissions)
	err := compare(ctx, c.Session, old, keys.NewSet(keys.Control), func(p pair) error {
		if !bytes.HasPrefix(p.key, keys.NotePrefix) || p.theirs == nil || !p.differs() {
			return nil
		}
		merged, err := rules.MergeNotes(p.ours.GetValue(), p.theirs.Value, time.Now())
		switch {
		case err == nil:
			return out.add(p.set(merged))
		case !errors.Is(err, rules.ErrForeignNote):
			return err
		case p.ours == nil || c.followsOurs(old) && !ours.mayHaveChanged(p.key): // another program's
			return out.add(p.set(p.theirs.Value))
		}
		return nil
	})
	if err != nil {
		return err
	}
	return out.flush()
}
