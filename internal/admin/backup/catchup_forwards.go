package backup

import (
	"context"
	"slices"

	"larkmoor.example/picket/internal/admin/operator"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/keys"
	"larkmoor.example/picket/internal/store/permissions"
)

// forwards are some of one store's records of renames and moves.
type forwards struct {
	// from has all of that store's, by their old id.
	from map[string][]permissions.Forward
	// wanted are those to be written.
	wanted []permissions.Forward
}

// carryForwards brings in the old cluster's renames and moves, so that a later wall on an old id reaches the new one.
// Those that were made here are the later ones, and are written again last.
func (c *catchUp) carryForwards(ctx context.Context, old *survivor, edited *edits) error {
	ours, theirs := forwards{from: map[string][]permissions.Forward{}}, forwards{from: map[string][]permissions.Forward{}}
	err := compare(ctx, c.Session, old, keys.NewSet(keys.Derived), func(p pair) error {
		f, ok := permissions.ParseForward(p.key)
		if ok && p.ours != nil {
			ours.add(f, p.theirs == nil && edited.mayHaveChanged(p.key))
		}
		if ok && p.theirs != nil {
			theirs.add(f, p.ours == nil && !edited.areOursAlone(p))
		}
		return nil
	})
	if err != nil || len(theirs.from) == 0 {
		return err
	}
	if err := c.writeForwards(ctx, theirs); err != nil {
		return err
	}
	if err := c.writeForwards(ctx, ours); err != nil {
		return err
	}
	return c.repeatUnderNewNames(ctx, edited, func(name string) bool { return len(theirs.from[name]) > 0 })
}

func (fs *forwards) add(f permissions.Forward, wanted bool) {
	fs.from[f.From] = append(fs.from[f.From], f)
	if wanted {
		fs.wanted = append(fs.wanted, f)
	}
}

// writeForwards writes the wanted links, and then in turn those that follow them. One store's never form a circle.
func (c *catchUp) writeForwards(ctx context.Context, fs forwards) error {
	for links := fs.wanted; len(links) > 0; {
		for batch := range slices.Chunk(links, batchRecords) {
			command, err := permissions.ForwardCommand(batch)
			if err == nil {
				_, err = send(ctx, c.Session, token.Permissions, operator.Write{Bulk: true}, command)
			}
			if err != nil {
				return err
			}
		}
		var next []permissions.Forward
		reached := map[string]bool{}
		for _, link := range links {
			if !reached[link.To] {
				next, reached[link.To] = append(next, fs.from[link.To]...), true
			}
		}
		links = next
	}
	return nil
}
