package importer

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"larkmoor.example/picket/internal/ingest/rules"
	"larkmoor.example/picket/internal/ingest/tree"
)

// withComingRows is a catalog that counts an import's own rows of permissions as written. Files are matched before
// those are, and yet a new viewer must not get moved text without its wall, nor a new wall stay behind at an old id.
type withComingRows struct {
	catalog
	rows *rules.Set
}

func (c withComingRows) Access(ctx context.Context, objects []string, parentOf func(id string) string) (map[string]tree.Access, error) {
	found, err := c.catalog.Access(ctx, objects, parentOf)
	if err != nil {
		return nil, err
	}
	if c.comingRows == nil {
		c.comingRows = map[string][]rules.Rule{}
		for row := range c.rows.All() {
			if row.Source != rules.FolderSource && row.Relation != rules.Member {
				c.comingRows[row.Object] = append(c.comingRows[row.Object], row)
			}
		}
	}
	if len(c.comingRows) == 0 {
		return found, nil
	}
	for object, access := range found {
		found[object] = c.addRows(access, object, parentOf)
	}
	return found, nil
}

// addRows adds the rows of an object, and of the folders that its path or a row gives it.
func (c withComingRows) addRows(a tree.Access, object string, parentOf func(id string) string) tree.Access {
	viewers, mayBeHeld := slices.Clone(a.Viewers), len(a.Pinned) > 0
	for seen := map[string]bool{"folder:": true}; !seen[object]; {
		_, id, _ := strings.Cut(object, ":")
		rows := c.comingRows[object]
		seen[object], object = true, "folder:"+parentOf(id)
		for _, row := range rows {
			switch row.Relation {
			case rules.Viewer:
				end, _ := c.rows.EndOf(row)
				viewers, a.Excludes = append(viewers, cmp.Or(end.Limit(), row.Subject)), a.Excludes || end.Until != 0
			case rules.Blocked:
				a.Walls = append(a.Walls, row.Subject)
			case rules.Level:
				a.Level = max(a.Level, uint32(row.Value))
			case rules.Parent:
				// The folder stands for its viewers and its restrictions, which only the cluster knows.
				object, viewers, a.Pinned = row.Subject, append(viewers, row.Subject), append(a.Pinned, row.Subject)
			default:
				if limit := row.Limit(); limit != "" {
					a.Walls = append(a.Walls, asWall(limit, row.Object))
				}
			}
		}
	}
	viewers = slices.Compact(slices.Sorted(slices.Values(viewers)))
	a.Unplaced = a.Unplaced || mayBeHeld && len(viewers) > len(a.Viewers) // a revocation holds such a row back
	a.Viewers, a.Walls = viewers, slices.Compact(slices.Sorted(slices.Values(a.Walls)))
	return a
}
