package apijson

import (
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

func TestAnEmptyListOfChunksRetractsNothing(t *testing.T) {
	read := func(chunks string) error {
		text := `{"retractions": [{"documentId": "a"}, {"document_id": "b", "expected_version": 1` + chunks + `}], "request_id": "r"}`
		return Unmarshal([]byte(text), &picketv1.RetractDocumentsRequest{})
	}
	for _, empty := range []string{`, "chunks": []`, `, "\u0063hunks": [ ]`} {
		require.ErrorContains(t, read(empty), "retractions[1].chunks is empty", empty)
	}
	for _, sound := range []string{``, `, "chunks": null`, `, "chunks": [0, "1"]`} {
		require.NoError(t, read(sound), sound)
	}
}
