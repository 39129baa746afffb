package smb

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOpenMirrorsTheLibraryInUse(t *testing.T) {
	modules, err := os.ReadFile("../../../../go.mod")
	require.NoError(t, err)
	require.True(t, strings.Contains(string(modules), "cloudsoda/go-smb2 "+mirroredVersion),
		"compare open.go with the new version's CreateRequest and createFile, or use its option for sharing if it has one")
}
