package source

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPartitionThatMayEndItsDocumentsIsRefused(t *testing.T) {
	content, err := os.ReadFile("testdata/float16.parquet")
	require.NoError(t, err)
	for folder, isRefused := range map[string]bool{
		"expires_at=2020-01-01": true, "valid_to=2020-01-01 00%3A00%3A00/year=2026": true, "deleted=true": true, "ttl=30": true,
		"year=2026/month=7": false, "created_at=2020-01-01": false, "expires_at=" + noPartition: false, "region=north": false, "id=a": false,
	} {
		path := filepath.Join(t.TempDir(), folder, "part-0.parquet")
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, content, 0o600))
		_, err := readAll(Parquet(path, Options{IgnoredColumns: []string{"region=no-end"}}))
		if isRefused {
			require.ErrorContains(t, err, "is a column that the file lacks", folder)
		} else {
			require.NoError(t, err, folder)
		}
	}
}
