package source

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// keeping reads testdata/arrow-types.parquet, with one of its odd columns as metadata.
func keeping(column string) (map[string]string, error) {
	others := slices.DeleteFunc([]string{"month", "count", "waits", "rate", "metadata=no-end"}, func(name string) bool {
		return name == column || name == column+"=no-end"
	})
	docs, err := readAll(Parquet("testdata/arrow-types.parquet", Options{Metadata: []string{column}, IgnoredColumns: others}))
	if err != nil {
		return nil, err
	}
	return docs[0].Metadata, nil
}

func TestCountsOfTimeAreNotTakenForNumbers(t *testing.T) {
	for _, column := range []string{"month", "waits"} {
		_, err := keeping(column)
		require.ErrorContains(t, err, `"`+column+`" holds periods or durations`)
	}
}

func TestOddValuesOfMetadataAreKept(t *testing.T) {
	for column, want := range map[string]map[string]string{"count": {"count": "7"}, "rate": {"rate": "1.5"}, "metadata": {"note": ""}} {
		got, err := keeping(column)
		require.NoError(t, err, column)
		require.Equal(t, want, got)
	}
}

func TestARepeatedColumnIsRefused(t *testing.T) {
	_, err := readAll(Parquet("testdata/repeated.parquet", Options{}))
	require.ErrorContains(t, err, `two columns called "expires_at"`)
	_, err = readAll(Parquet("testdata/repeated.parquet", Options{IgnoredColumns: []string{"expires_at"}}))
	require.NoError(t, err)
}

func TestAnIgnoredColumnOfOddMetadataMayHideAnEnd(t *testing.T) {
	_, err := readAll(Parquet("testdata/arrow-types.parquet", Options{IgnoredColumns: []string{"month", "count", "waits", "rate", "metadata"}}))
	require.ErrorContains(t, err, "metadata=no-end")
}
