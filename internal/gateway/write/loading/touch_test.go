package loading_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/loadingtest"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/metadata"
)

// planTouch returns the record that a file would get from a patch which claims to be a touch.
func planTouch(t *testing.T, protocol uint32, patch *picketv1.Patch, patchedKeys ...string) *wire.Version {
	t.Helper()
	f, doc := feed{loadingtest.NewAt(t, protocol), t}, document("memo", flood)
	doc.Metadata, patch.DocumentId = map[string]string{"status": "open", "url": "https://files.example/memo"}, doc.Id
	load := &picketv1.Load{Source: "files", Files: true, PatchedKeys: patchedKeys}
	f.send(&picketv1.PutDocumentsRequest{Documents: []*picketv1.Document{doc}, Load: load})
	req := &picketv1.PatchDocumentsRequest{Patches: []*picketv1.Patch{patch}, Touches: true}
	cmd, _, err := f.PlanPatch(t.Context(), req, func(context.Context, int) error { return nil })
	require.NoError(t, err)
	require.NotNil(t, cmd.Puts[0].Version)
	return cmd.Puts[0].Version
}

// A replica of release 0.3.1 stops at a field that it doesn't know.
func TestATouchSendsNoNewFieldUntilTheUpgradeIsFinalized(t *testing.T) {
	patch := &picketv1.Patch{Metadata: map[string]string{"modified": "2027-01-10T00:00:00Z"}}
	before := planTouch(t, wire.RulesProtocol-1, patch, "modified")
	assert.Zero(t, before.TouchedContent)
	assert.Zero(t, before.TouchedNumber)
	assert.False(t, before.TouchedPatch)
	assert.Zero(t, before.TouchableKeys)
	assert.EqualValues(t, 1, planTouch(t, wire.RulesProtocol, patch).TouchedNumber)
}

func TestOnlyAPatchOfAFilesFactsIsATouchWhateverItClaims(t *testing.T) {
	words := metadata.List("Sealed")
	for patch, want := range map[*picketv1.Patch]bool{
		{Metadata: map[string]string{"type": "md"}, MetadataLists: metadata.Lists{"path_words": words}, Remove: []string{"url"}}: true,

		{Metadata: map[string]string{"type": "md", "status": "sealed"}}: false,
		{MetadataLists: metadata.Lists{"status": words}}:                false,
		{Remove: []string{"url", "status"}}:                             false,
	} {
		v := planTouch(t, wire.RulesProtocol, patch, append([]string{"status"}, metadata.FactKeys...)...)
		v.TextSince = 1 // as the store will have it
		assert.Equal(t, want, keys.IsAsPut(v), "%v", patch)
	}
}

// The memo's url is from its front matter, unless its put says that patches bring it. An earlier release's put says nothing.
func TestAPatchOfAKeyThatTheFileItselfMayGiveIsNoTouch(t *testing.T) {
	for _, c := range []struct {
		key         string
		patchedKeys []string
		want        bool
	}{
		{"url", []string{"modified", "url"}, true},
		{"url", []string{"modified"}, false},
		{"type", []string{"modified"}, false},
		{"url", nil, false},
		{"type", nil, true},
	} {
		v := planTouch(t, wire.RulesProtocol, &picketv1.Patch{Metadata: map[string]string{c.key: "sealed"}}, c.patchedKeys...)
		v.TextSince = 1
		assert.Equal(t, c.want, keys.IsAsPut(v), "%+v", c)
		assert.NotZero(t, v.TouchableKeys, "the next touch finds the keys that this one has added")
	}
}
