package apijson

import (
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/text/metadata"
)

func TestNoBareNumberIsRoundedInSilence(t *testing.T) {
	var put picketv1.PutDocumentsRequest
	require.NoError(t, Unmarshal([]byte(`{"documents": [{"metadata_lists": {"sums": [1200.50, "a"]}}]}`), &put))
	require.Equal(t, []string{"1200.50", "a"}, metadata.Items(put.Documents[0].MetadataLists["sums"]))

	search := func(number string) error {
		return Unmarshal([]byte(`{"where": {"rate": {"not": {"one_of": [1, `+number+`]}}}}`), &picketv1.SearchRequest{})
	}
	require.ErrorContains(t, search("1234567890.123456789"), "put it in quotes")
	for _, exact := range []string{"1200.50", "0.1", "-0", "1e3", "2.5E-7", `"1234567890.123456789"`} {
		require.NoError(t, search(exact), exact)
	}
}

func TestAnEntryOfAMapIsOnePart(t *testing.T) {
	body := []byte(`{"documents": [{"metadata": {"a": "1", "b": 2, "c": "3"}}]}`)
	require.Equal(t, 2+3, Count(body, (&picketv1.PutDocumentsRequest{}).ProtoReflect().Descriptor()).Parts)
}
