package importer_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/importer"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/fingerprint"
)

func TestADebtHoldsNewTextBackUntilItIsPaid(t *testing.T) {
	const id = "hb/a.md"
	s := newSite(t)
	s.write(id, "fine", "bad")
	s.load("hb")
	s.IndexDown = true
	require.NoError(t, s.Retract(id))
	require.NoError(t, s.putByHand(id, true, "fine", "good"))
	require.ErrorContains(t, s.putByHand(id, false, "fine", "bad"), "needs reinstate")
	_, err := s.try(importer.Options{}, "hb")
	require.ErrorContains(t, err, "isn't marked")
	s.IndexDown = false

	s.PayDebts(id)
	s.write(id, "fine", "bad", "new")
	s.load("hb")
	s.serves(id + " fine new")
}

func TestADebtMovesWithItsFile(t *testing.T) {
	s := newSite(t)
	s.write("hb/a.md", "a", "bad", "b", "c")
	s.load("hb")
	s.IndexDown = true
	require.NoError(t, s.Retract("hb/a.md", 1))
	s.move("hb/a.md", "hb/b.md")
	s.load("hb")
	s.IndexDown = false
	s.serves("hb/b.md")

	s.write("hb/b.md", "a", "bad", "b", "c", "new")
	s.load("hb")
	s.serves("hb/b.md")
	s.PayDebts("hb/b.md", "hb/a.md", "hb/b.md")
	s.load("hb")
	s.serves("hb/b.md a b c new")
}

func TestADebtThatIsPaidDuringAPutStillLiftsWhatThePutBrings(t *testing.T) {
	s := newSite(t)
	require.NoError(t, s.putByHand("a", false, "fine", "bad"))
	s.IndexDown = true
	require.NoError(t, s.Retract("a"))
	s.BeforeCommit = func() error {
		s.IndexDown, s.BeforeCommit = false, nil
		s.PayDebts("a")
		return nil
	}
	require.NoError(t, s.putByHand("a", true, "fine", "good"))
	require.NoError(t, s.putByHand("a", false, "fine", "better"))
	require.ErrorContains(t, s.putByHand("a", false, "bad"), "needs reinstate")
}

func TestNoNumberOfPutsDropsAMark(t *testing.T) {
	s := newSite(t)
	require.NoError(t, s.putByHand("a", false, append(paragraphs("p", 130), "bad")...))
	require.NoError(t, s.Retract("a"))
	for i := range 70 {
		require.NoError(t, s.putByHand("a", i == 0, fmt.Sprint("v", i)))
	}
	require.ErrorContains(t, s.putByHand("a", false, "bad"), "needs reinstate")
	require.Less(t, s.RecordSize("a"), 100)
}

func TestADocumentThatIsRetractedWithoutEndKeepsEveryMark(t *testing.T) {
	s := newSite(t)
	for i := range 80 {
		require.NoError(t, s.putByHand("a", true, fmt.Sprint("v", i)))
		require.NoError(t, s.Retract("a"))
	}
	require.NoError(t, s.putByHand("a", true, "last"))
	for i := range 80 {
		require.ErrorContains(t, s.putByHand("a", false, fmt.Sprint("v", i)), "needs reinstate")
	}
	require.NoError(t, s.putByHand("a", false, "new"))
}

func TestWhatTheLastReleaseKeptInARecordStillHolds(t *testing.T) {
	marks := fingerprint.Mark([]*picketv1.Chunk{{Text: prose("bad")}, {Text: prose("worse")}}, nil)
	for name, record := range map[string]*wire.Version{
		"marks": {Marks: marks}, "forgotten": {Forgotten: true}, "overflowed": {Overflowed: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			require.NoError(t, s.putByHand("a", false, "fine"))
			s.Rewrite("a", func(v *wire.Version) {
				v.Marks, v.Forgotten, v.Overflowed = record.Marks, record.Forgotten, record.Overflowed
			})
			require.ErrorContains(t, s.putByHand("a", false, "fine", "bad"), "needs reinstate")
			require.NoError(t, s.putByHand("a", true, "fine", "worse"))
			require.NoError(t, s.putByHand("a", false, "worse"))
			require.ErrorContains(t, s.putByHand("a", false, "bad"), "needs reinstate")
			require.Less(t, s.RecordSize("a"), 100)
		})
	}
}

// The model knows which paragraphs are retracted. The index comes and goes, so that some of that is only a debt.
func TestOnlyReinstateBringsRetractedTextBack(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			s, random := newSite(t), rand.New(rand.NewPCG(seed, 21))
			retracted, served := map[string]bool{}, []string{"p0"}
			require.NoError(t, s.putByHand("a", false, served...))
			for range 150 {
				switch random.IntN(6) {
				case 0:
					s.IndexDown = !s.IndexDown
				case 1:
					s.PayDebts("a")
				case 2:
					if position := random.IntN(2 * len(served)); position < len(served) {
						require.NoError(t, s.Retract("a", uint32(position)))
						retracted[served[position]] = true
						continue
					}
					require.NoError(t, s.Retract("a"))
					for _, p := range served {
						retracted[p] = true
					}
				default:
					first, reinstate := random.IntN(12), random.IntN(3) == 0
					next := paragraphs("p", first+2)[first:]
					if s.putByHand("a", reinstate, next...) != nil {
						require.False(t, reinstate)
						continue
					}
					require.True(t, reinstate || !slices.ContainsFunc(next, func(p string) bool { return retracted[p] }), next)
					served, retracted[next[0]], retracted[next[1]] = next, false, false
				}
			}
			s.IndexDown = false
			require.NoError(t, s.putByHand("a", true, "last"))
			require.NoError(t, s.putByHand("a", false, "new"), "every debt can be paid")
		})
	}
}

func TestNoNumberOfRetractionsLetsMetadataRepeatOne(t *testing.T) {
	s := newSite(t)
	for i := range 40 {
		require.NoError(t, s.putByHand("a", true, fmt.Sprint("v", i)))
		require.NoError(t, s.Retract("a"))
	}
	_, err := s.PutDocuments(t.Context(), &picketv1.PutDocumentsRequest{Documents: []*picketv1.Document{{
		Id: "a", Reinstate: true, Chunks: []*picketv1.Chunk{{Text: prose("last")}},
		Metadata: map[string]string{"summary": prose("v3"), "note": "Issued by the Leeds office"},
	}}})
	require.NoError(t, err)
	listed, err := s.ListDocuments(t.Context(), nil)
	require.NoError(t, err)
	require.Equal(t, map[string]string{"note": "Issued by the Leeds office"}, listed.Documents[0].Content.Metadata)
}

func TestNoNumberOfRetractionsLetsATitleRepeatOne(t *testing.T) {
	for title, want := range map[string]string{prose("v3"): "", "Home policy": "Home policy"} {
		s := newSite(t)
		for i := range 40 {
			require.NoError(t, s.putByHand("a", true, fmt.Sprint("v", i)))
			require.NoError(t, s.Retract("a"))
		}
		_, err := s.PutDocuments(t.Context(), &picketv1.PutDocumentsRequest{Documents: []*picketv1.Document{{
			Id: "a", Title: title, Reinstate: true, Chunks: []*picketv1.Chunk{{Text: prose("last")}},
		}}})
		require.NoError(t, err)
		require.Equal(t, want, s.live()["a"].GetContent().GetTitle())
	}
}
