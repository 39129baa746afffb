package write

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestARepeatedPatchStagesOnlyWhatWasCommitted(t *testing.T) {
	planned, committed := &picketv1.Document{Title: "retracted"}, &picketv1.Document{Title: "corrected"}
	read := func(context.Context, string, *wire.Version) (*picketv1.Document, error) { return committed, nil }
	for isPatch, want := range map[bool]*picketv1.Document{true: committed, false: planned} {
		put := &stagedPut{command: &wire.VersionCommand{Puts: []*wire.VersionCommand_Put{{Patch: isPatch}}}, documents: []*picketv1.Document{planned}}
		got, err := put.committedDocument(t.Context(), 0, &wire.Version{Number: 3}, read)
		require.NoError(t, err)
		require.Same(t, want, got)
	}
}
