package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestTheHistoryTellsWhenARootIsImportedByPath(t *testing.T) {
	describe := func(was, is bool) []*picketv1.RecordedChange {
		op := &wire.Op{Key: keys.Roots.Key("share")}
		op.Old, _ = (&picketv1.Root{Name: "share", ByPath: was}).MarshalVT()
		op.Value, _ = (&picketv1.Root{Name: "share", ByPath: is, Host: "another"}).MarshalVT()
		found, err := describeChange(token.Versions, &wire.Change{Ops: []*wire.Op{op}, Author: "key:nightly"})
		require.NoError(t, err)
		return found
	}
	require.Empty(t, describe(false, false))
	require.Empty(t, describe(true, true))
	for action, found := range map[string][]*picketv1.RecordedChange{"by path": describe(false, true), "by text": describe(true, false)} {
		require.Len(t, found, 1)
		require.Equal(t, []string{action, "folder:share", "key:nightly"}, []string{found[0].Action, found[0].Object, found[0].Author})
	}
}

func TestTheHistoryTellsWhatAnAnswerDid(t *testing.T) {
	retracted, _ := (&wire.Version{Number: 1, Retracted: true}).MarshalVT()
	released, _ := (&wire.Version{Number: 1, Retracted: true, Withdrawn: true}).MarshalVT()
	for action, op := range map[string]*wire.Op{
		"answered":       {Key: keys.Under(keys.AnsweredNamePrefix, "doc:claim")},
		"declared stock": {Key: keys.Under(keys.StockFolderPrefix, "forms")},
		"released":       {Key: keys.VersionKey("claim"), Existed: true, Old: retracted, Value: released},
	} {
		found, err := describeChange(token.Versions, &wire.Change{Ops: []*wire.Op{op}, Source: keys.ReviewSource})
		require.NoError(t, err)
		require.Len(t, found, 1, action)
		require.Equal(t, action, found[0].Action)
		require.True(t, bucketsNaming(token.Versions, found[0].Object).Has(keys.BucketOf(op.Key)), action)
	}
}
