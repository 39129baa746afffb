package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestAFeedsWithdrawalIsItsOwn(t *testing.T) {
	require.Equal(t, "claims", SourceOf(&picketv1.WithdrawFilesRequest{Source: "claims", Date: &picketv1.FeedDate{At: 1}}))
	require.Equal(t, keys.FolderSource, SourceOf(&picketv1.WithdrawFilesRequest{}))

	for name, was := range map[string]*wire.Version{"a document": {Number: 1}, "an id without one": {}} {
		is := &wire.Version{Number: 1, Origin: wire.Version_ORIGIN_NAMED, Retracted: true, Withdrawn: true, Placeholder: was.Number == 0}
		op := &wire.Op{Key: keys.VersionKey("a")}
		op.Old, _ = was.MarshalVT()
		op.Value, _ = is.MarshalVT()
		changes, err := describeVersion(op)
		require.NoError(t, err)
		require.Len(t, changes, 1, name)
		require.Contains(t, changes[0].Detail, "its row is gone", name)
	}
}
