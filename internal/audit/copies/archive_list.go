package copies

import (
	"context"
	"errors"
	"strings"

	"larkmoor.example/picket/internal/archive"
)

// listFolder names the finished segments a second time. Nothing else in an archive tells a segment that is lost from
// one that has outlived the history. A name is added after its segment, and deleted before it.
const listFolder = trailFolder + "-list"

func (a Archived) listedName() string { return listFolder + strings.TrimPrefix(a.Name(), trailFolder) }

// Enlist records that the archive must have a finished segment.
func (a Archived) Enlist(ctx context.Context) error {
	if err := a.In.Put(ctx, a.listedName(), nil); !errors.Is(err, archive.ErrExists) {
		return err
	}
	return nil
}

// Retire deletes an object that is no longer needed.
func (a Archived) Retire(ctx context.Context) error {
	if err := a.In.Delete(ctx, a.listedName()); err != nil {
		return err
	}
	return a.In.Delete(ctx, a.Name())
}

// ListExpected returns the finished segments that an archive must have.
func ListExpected(ctx context.Context, in *archive.Archive) (map[Archived]bool, error) {
	names, err := in.List(ctx, listFolder, "")
	expected := map[Archived]bool{}
	for _, name := range names {
		if a, ok := parseArchived(trailFolder + strings.TrimPrefix(name, listFolder)); ok {
			a.In = in
			expected[a] = true
		}
	}
	return expected, err
}
