package access

import (
	"maps"
	"slices"

	"larkmoor.example/picket/internal/index/sets"
)

// LevelMasks has, for each level in use from the lowest, what needs that level or a higher one: the positions of
// folders, counting the folders above them, or the slots of documents.
type LevelMasks []levelMask

type levelMask struct {
	level     uint8
	positions sets.Bitmap
}

// Above returns the positions that need more than a level, or nil if none does.
func (masks LevelMasks) Above(level uint32) sets.Bitmap {
	for _, f := range masks {
		if uint32(f.level) > level {
			return f.positions
		}
	}
	return nil
}

// masksOf returns the levelMasks of an order.
func (f *Folders) masksOf(o *Order) LevelMasks {
	byLevel := map[uint8]sets.Bitmap{}
	for _, id := range o.leveled {
		level := f.Level[id]
		if byLevel[level] == nil {
			byLevel[level] = sets.NewBitmap(len(o.subtree))
		}
		byLevel[level].SetSpan(o.subtree[id])
	}
	return NewLevelMasks(byLevel)
}

// NewLevelMasks takes over bitmaps of what has exactly each level.
func NewLevelMasks(byLevel map[uint8]sets.Bitmap) (masks LevelMasks) {
	for _, level := range slices.Sorted(maps.Keys(byLevel)) {
		masks = append(masks, levelMask{level, byLevel[level]})
	}
	for i := len(masks) - 2; i >= 0; i-- {
		masks[i].positions.Add(masks[i+1].positions)
	}
	return masks
}

// graftedMasks returns the levelMasks of a tree. Outside its grafts they are those of its order.
func (f *Folders) graftedMasks(t *Tree, grafted []FolderID) (masks LevelMasks) {
	leveled := slices.Clone(grafted)
	for _, g := range grafted {
		s := t.spanOf(g)
		if s.End-s.Start > 1 {
			leveled = append(leveled, t.leveled[t.leveledBefore(s.Start):t.leveledBefore(s.End)]...)
		}
	}
	var inUse [256]bool
	for _, mask := range t.levelMasks {
		inUse[mask.level] = true
	}
	levels := make([]uint8, len(leveled))
	for i, id := range leveled {
		levels[i], inUse[f.Level[id]] = f.Level[id], true
	}
	var inside Subtrees
	var roots []FolderID
	for level := 1; level < len(inUse); level++ {
		if !inUse[level] {
			continue
		}
		positions := sets.NewBitmap(t.Size())
		copy(positions, t.levelMasks.Above(uint32(level)-1))
		for _, g := range grafted {
			positions.ClearSpan(t.spanOf(g))
		}
		roots = roots[:0]
		for i, id := range leveled {
			if int(levels[i]) >= level || i < len(grafted) && positions.Has(t.Position(f.Parent[id])) {
				roots = append(roots, id)
			}
		}
		inside.Reset(t)
		inside.Add(t, roots)
		for _, span := range inside.Spans {
			positions.SetSpan(span)
		}
		masks = append(masks, levelMask{uint8(level), positions})
	}
	f.GraftWork += len(leveled) - len(grafted)
	return masks
}

// leveledBefore counts the folders with levels that come before a position.
func (o *Order) leveledBefore(position uint32) int {
	n, _ := slices.BinarySearchFunc(o.leveled, position, func(id FolderID, position uint32) int {
		return int(o.Position(id)) - int(position)
	})
	return n
}
