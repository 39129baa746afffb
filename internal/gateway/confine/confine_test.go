package confine

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/gateway/credential"
)

// Its prefixes only bounded the ids that it might file, so going by them alone would give it documents in others' folders.
func TestAStoredKeyOfFoldersIsRefusedAndNotWidened(t *testing.T) {
	to := &picketv1.Confinement{Prefixes: []string{"CLM-"}, Source: "claims"}
	who := &credential.Caller{Name: "key:marine", Confinement: to}
	requests := []any{&picketv1.SetExpiryRequest{DocumentIds: []string{"CLM-1"}}, &picketv1.ListDocumentsRequest{}, &picketv1.WhoAmIRequest{}}
	for _, req := range requests {
		require.NoError(t, Check(who, req))
	}
	to.Folders = []string{"marine"}
	for _, req := range requests {
		err := Check(who, req)
		require.Equal(t, connect.CodePermissionDenied, connect.CodeOf(err))
		require.ErrorContains(t, err, "--prefix PREFIX --source claims")
	}
}
