package importer_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/importer"
)

func TestAFeedThatIsOvertakenPostponesNoExpiry(t *testing.T) {
	s, options := newSite(t), importer.Options{Source: "policies"}
	s.writeText("monday.jsonl", `{"id": "a", "expires_at": "2090-01-01", "chunks": [{"text": "older"}]}`+"\n")
	s.writeText("tuesday.jsonl", `{"id": "a", "expires_at": "2020-06-30", "chunks": [{"text": "newer"}]}`+"\n")
	yesterday := time.Now().Add(-24 * time.Hour)
	require.NoError(t, os.Chtimes(filepath.Join(s.dir, "monday.jsonl"), yesterday, yesterday))
	s.BeforeCommit = func() error {
		s.BeforeCommit = nil
		_, err := s.try(options, "tuesday.jsonl")
		return err
	}
	_, err := s.try(options, "monday.jsonl")
	require.ErrorContains(t, err, "another import of its source began")
	require.Equal(t, 2020, s.live()["a"].GetExpiresAt().AsTime().Year())
}
