package importer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/importer"
)

func TestOnlyReinstateLiftsAKnownRetraction(t *testing.T) {
	const id = "hb/claim.md"
	s := newSite(t)
	s.write(id, "fine", "bad")
	s.load("hb")
	require.NoError(t, s.Retract(id, 1))
	s.write(id, "fine", "bad", "good")
	_, err := s.try(importer.Options{EndDoubt: true}, "hb")
	require.NoError(t, err)
	s.serves(id + " fine good")
	_, err = s.try(importer.Options{ReinstateUnknown: true}, "hb")
	require.NoError(t, err)
	s.serves(id + " fine bad good")
}

func TestTheReportListsDoubtedChunksApart(t *testing.T) {
	report := importer.Report{HeldDocuments: []importer.HeldDocument{{ID: "claim", Chunks: []uint32{1, 2, 3}, Doubted: []uint32{2}}}}
	require.Regexp(t, `(?s)--reinstate:\s+"claim", chunks \[1 3\].*--end-doubt.*:\s+"claim", chunks \[2\]`, report.String())
}
