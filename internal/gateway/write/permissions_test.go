package write

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/rules"
)

func TestSizeDecidesWhatIsBulk(t *testing.T) {
	many := func(n int, relation rules.Relation, remove bool) []*picketv1.PermissionChange {
		step := rules.Step{Rule: rules.Rule{Object: "doc:a", Relation: relation, Subject: "user:b", Value: 2}, Remove: remove}
		return slices.Repeat([]*picketv1.PermissionChange{step.Change()}, n)
	}
	require.True(t, isBulk(append(many(9999, rules.Viewer, false), many(1, rules.Viewer, true)...)))
	require.True(t, isBulk(append(many(300, rules.Viewer, false), many(1, rules.Viewer, true)...)))
	require.True(t, isBulk(many(10_000, rules.Viewer, true)))
	require.False(t, isBulk(many(300, rules.Viewer, true)))
	require.False(t, isBulk(many(300, rules.Blocked, false)))
	require.False(t, isBulk(many(300, rules.Level, false)))
}
