package backup

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
)

// A memo is a file of three chunks, in whichever site.
type memo struct{ writes int }

// do takes words: edit, touch, patch (a person's), retract, or strike0 to strike2, which retract a chunk.
func (m *memo) do(s *site, acts string) {
	for what := range strings.FieldsSeq(acts) {
		m.writes++
		s.edit(true, func() { require.NoError(s.t, m.write(s, what), acts) })
	}
}

func (m *memo) write(s *site, what string) (err error) {
	switch ctx := s.t.Context(); what {
	case "edit":
		doc := &picketv1.Document{Id: "memo"}
		for _, subject := range []string{"reserve", "deductible", "salvage"} {
			doc.Chunks = append(doc.Chunks, &picketv1.Chunk{Text: fmt.Sprintf("The %s is %d.", subject, m.writes)})
		}
		load := &picketv1.Load{Source: "files", Files: true, PatchedKeys: []string{"modified"}}
		_, err = s.PutDocuments(ctx, &picketv1.PutDocumentsRequest{Documents: []*picketv1.Document{doc}, Load: load})
	case "touch", "patch":
		patch := &picketv1.Patch{DocumentId: "memo", Metadata: map[string]string{"modified": fmt.Sprint(m.writes)}}
		_, err = s.versions.PatchDocuments(ctx, &picketv1.PatchDocumentsRequest{Patches: []*picketv1.Patch{patch}, Touches: what == "touch"})
	case "retract":
		err = strike(s, s.version("memo").Number)
	default:
		err = strike(s, s.version("memo").Number, uint32(what[len(what)-1]-'0'))
	}
	return err
}

func strike(s *site, version uint64, chunks ...uint32) error {
	r := &picketv1.Retraction{DocumentId: "memo", ExpectedVersion: &version, Chunks: chunks}
	_, err := s.RetractDocuments(s.t.Context(), &picketv1.RetractDocumentsRequest{Retractions: []*picketv1.Retraction{r}})
	return err
}

// The history has what happened before the backup, in the old cluster, here before the list, and before it is applied.
func servedAfterCatchUp(t *testing.T, history [4]string, isForgotten bool) string {
	m, old := &memo{}, newSite(t)
	old.hasText = true
	m.do(old, "edit "+history[0])
	here := old.restored()
	m.do(old, history[1])
	m.do(here, history[2])
	known := here.edits
	if isForgotten {
		here.edits[token.Versions] = &edits{byClients: true}
	}
	l, _ := here.listFrom(old)
	here.edits = known
	m.do(here, history[3])
	if left := here.apply(l.list, true); !isForgotten {
		assert.Empty(t, left, history)
	}
	if v := here.version("memo"); !v.Retracted {
		return fmt.Sprint("all but ", v.RetractedChunks)
	}
	return "nothing"
}

func TestTouchesChangeNothingOfWhatACatchUpServes(t *testing.T) {
	t.Parallel()
	for history, want := range map[[4]string]string{
		{}:                       "all but []",
		{"patch"}:                "all but []",
		{"strike0"}:              "all but [0]",
		{"", "edit"}:             "nothing",
		{"", "patch"}:            "nothing",
		{"patch", "patch"}:       "nothing",
		{"", "retract"}:          "nothing",
		{"", "strike1"}:          "all but [1]",
		{"strike0", "strike1"}:   "all but [0 1]",
		{"", "edit strike1"}:     "nothing",
		{"", "edit", "patch"}:    "nothing",
		{"", "edit", "edit"}:     "all but []",
		{"", "edit", "", "edit"}: "all but []",
		{"", "", "patch"}:        "all but []",
	} {
		for where := range 1 << len(history) {
			touched := history
			for i, acts := range history {
				if where>>i&1 == 1 && acts == "retract" {
					touched[i] = "touch " + acts
				} else if where>>i&1 == 1 {
					touched[i] = "touch " + acts + " touch"
				}
			}
			assert.Equal(t, want, servedAfterCatchUp(t, touched, false), "%q", touched)
		}
	}
}

func TestATouchIsNoLaterTextThoughTheStoreHasForgottenIt(t *testing.T) {
	require.Equal(t, "nothing", servedAfterCatchUp(t, [4]string{"", "edit", "touch"}, true))
}

func TestChunksMayBeRetractedByANumberThatOnlyTouchesHaveFollowed(t *testing.T) {
	m, old := &memo{}, newSite(t)
	old.hasText = true
	m.do(old, "edit touch edit touch patch touch touch")
	for version := range uint64(9) {
		assert.Equal(t, 5 <= version && version <= 7, strike(old, version, 0) == nil, version)
	}
	require.ErrorContains(t, strike(old, 6), "is at version 7", "it may have been chosen by its date")

	here := old.restored()
	m.do(here, "touch touch")
	require.Error(t, strike(here, 8, 1), "a version that the restore has lost")
	require.NoError(t, strike(here, restoredNumbers+1, 1))
	require.NoError(t, strike(here, 5, 2))
	v := here.version("memo")
	require.Equal(t, []uint32{0, 1, 2}, v.RetractedChunks)
	require.EqualValues(t, 3, v.Marked)
}
