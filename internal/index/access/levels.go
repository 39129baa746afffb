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

// masksOf returns the levelMasks that some folders make by themselves. mark sets the positions of one.
func (f *Folders) masksOf(leveled []FolderID, size int, mark func(spanSetter, FolderID)) LevelMasks {
	byLevel := map[uint8]sets.Bitmap{}
	for _, id := range leveled {
		if level := f.Level[id]; level > 0 {
			if byLevel[level] == nil {
				byLevel[level] = sets.NewBitmap(size)
			}
			mark(byLevel[level], id)
		}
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
	inside := f.masksOf(leveled, t.Size(), t.Mark)
	var levels []uint8
	for _, mask := range slices.Concat(t.levelMasks, inside) {
		levels = append(levels, mask.level)
	}
	slices.Sort(levels)
	for _, level := range slices.Compact(levels) {
		positions := sets.NewBitmap(t.Size())
		copy(positions, t.levelMasks.Above(uint32(level)-1))
		for _, g := range grafted {
			positions.ClearSpan(t.spanOf(g))
		}
		positions.Add(inside.Above(uint32(level) - 1))
		t.Inherit(positions, []sets.Span{positions.Whole()})
		masks = append(masks, levelMask{level, positions})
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
