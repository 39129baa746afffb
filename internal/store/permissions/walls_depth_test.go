package permissions_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/validate"
)

func TestAWallsOnlyParentPastTheLimitOnDepthIsRefused(t *testing.T) {
	const length = validate.MaxFolderDepth/2 + 10
	f := newFixture(t)
	for i := 1; i < length; i++ {
		f.write(&request{}, link(i, i-1), link(length+i, length+i-1))
	}
	_, err := f.try(&request{}, strings.Replace(link(length, length-1), "parent", "parent_walls", 1))
	require.ErrorContains(t, err, "would nest folders")
}
