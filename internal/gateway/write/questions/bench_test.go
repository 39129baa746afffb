package questions_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/loadingtest"
	"larkmoor.example/picket/internal/lab/permissionstest"
	"larkmoor.example/picket/internal/lab/questionstest"
)

// BenchmarkQueue has 20,000 held documents, ten for each giver, with a wall each.
func BenchmarkQueue(b *testing.B) {
	const held = 20_000
	permissions := permissionstest.New(b)
	queue := questionstest.New(permissions, loadingtest.New(b))
	var changes []*picketv1.PermissionChange
	for i := range held {
		copied := &picketv1.CopyRestrictions{From: fmt.Sprint("doc:giver-", i/10), To: fmt.Sprint("doc:", i), Provisional: true}
		changes = append(changes, change(copied.From+" blocked user:ben"),
			&picketv1.PermissionChange{Change: &picketv1.PermissionChange_CopyRestrictions{CopyRestrictions: copied}})
	}
	for batch := range slices.Chunk(changes, 5000) {
		_, err := permissions.WritePermissions(b.Context(), &picketv1.WritePermissionsRequest{Changes: batch, AllowUnknown: true})
		require.NoError(b, err)
	}
	b.Run("list", func(b *testing.B) {
		for b.Loop() {
			_, err := queue.ListQuestions(b.Context(), &picketv1.ListQuestionsRequest{})
			require.NoError(b, err)
		}
	})
	b.Run("release", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			_, err := queue.AnswerQuestion(b.Context(), &picketv1.AnswerQuestionRequest{Name: fmt.Sprint("doc:", i%held), Verdict: release})
			require.NoError(b, err)
		}
	})
}

// BenchmarkLoad puts 1,000 new documents, in a store where nothing was ever asked and in one where something was.
func BenchmarkLoad(b *testing.B) {
	for _, asked := range []bool{false, true} {
		b.Run(fmt.Sprint("asked=", asked), func(b *testing.B) {
			versions := loadingtest.New(b)
			if asked {
				_, err := questionstest.New(nil, versions).Ask(b.Context(), &picketv1.AskRequest{Suspicions: []*picketv1.Suspicion{suspicion("doc:a", "doc:b")}})
				require.NoError(b, err)
			}
			for n := 0; b.Loop(); n++ {
				req := &picketv1.PutDocumentsRequest{Load: &picketv1.Load{Files: true}}
				for i := range 1000 {
					req.Documents = append(req.Documents, &picketv1.Document{Id: fmt.Sprint(n, "/", i), Chunks: []*picketv1.Chunk{{Text: clause}}})
				}
				_, err := versions.PutDocuments(b.Context(), req)
				require.NoError(b, err)
			}
		})
	}
}
