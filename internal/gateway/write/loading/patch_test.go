package loading_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

func TestAPatchThatChangesNothingOvertakesALatePut(t *testing.T) {
	f := newFeed(t)
	late := document("claim", flood)
	late.BasedOn, late.Metadata = f.send(loadOf("feed", document("claim", flood))).Token, map[string]string{"informant": "Hollis"}
	req := &picketv1.PatchDocumentsRequest{Patches: []*picketv1.Patch{{DocumentId: "claim", Remove: []string{"informant"}}}}
	cmd, _, err := f.PlanPatch(t.Context(), req, func(context.Context, int) error { return nil })
	require.NoError(t, err)
	_, _, err = f.Commit(cmd)
	require.NoError(t, err)
	_, err = f.PutDocuments(t.Context(), &picketv1.PutDocumentsRequest{Documents: []*picketv1.Document{late}})
	require.Error(t, err)
}
