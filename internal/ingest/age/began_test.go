package age_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/age"
)

func TestAnUpgradedFolderDatesFromItsEarliestKnownImport(t *testing.T) {
	old := age.History{Replaced: map[age.Digest]int64{"a": start.Unix(), "b": start.Add(day).Unix()}}
	next, _ := old.AfterChanges(nil, nil, start.Add(40*day))
	require.Equal(t, start, next.Since)

	next, _ = age.History{Newest: start}.AfterChanges(nil, nil, start.Add(day))
	require.Equal(t, start.Add(day), next.Since, "a file's date is no import's")
}
