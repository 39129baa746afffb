package embed

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/text/words"
)

const clause = "We will not pay for loss or damage caused directly or indirectly by flood, surface water, waves, tides or the " +
	"overflow of any body of water, whether or not driven by wind, unless the Insured has purchased the flood endorsement " +
	"and paid the additional premium before the effective date shown in the Schedule."

func vectorOf(t testing.TB, text string) [DefaultDimensions]float32 {
	v, ok := Hashed{}.Embed(text)
	require.True(t, ok, "%q", text)
	return v
}

func cosine(a, b *[DefaultDimensions]float32) (sum float32) {
	for i := range a {
		sum += a[i] * b[i]
	}
	return sum
}

// A failure here means that stored chunks would no longer match their queries.
// Restore the old behaviour; a new embedding needs a new Space.
func TestVectorsNeverChange(t *testing.T) {
	digest := sha256.New()
	for _, text := range []string{
		clause, words.StopList, commonList, "?!", " ", "\xff\xfe", "Policies, POLICY-holders’ 10000 claims; cancelled notes",
		"Überschwemmung der Straße, dégâts des eaux, ﬁre", "洪水による損害はカバーされません", "홍수 피해 보상", "น้ำท่วม", "наводнение", "فيضان", "बाढ़",
	} {
		require.NoError(t, binary.Write(digest, binary.LittleEndian, vectorOf(t, text)))
	}
	require.Equal(t, "bd67026a452e635caa4fe5b5312fe26a57336599e6feceb5752fc56fd4e3294c", fmt.Sprintf("%x", digest.Sum(nil)))
}

func TestSpellingsOfOneTextShareAVector(t *testing.T) {
	for a, b := range map[string]string{
		"Flood EXCLUSIONS":   "exclusion, flooding; flooded",
		"cancelled policies": "policy cancel",
		"dégâts ﬁre Straße":  "degats fire STRASSE",
		"ＡＢＣ in\u00adsurer":  "abc insurer",
	} {
		require.Equal(t, vectorOf(t, a), vectorOf(t, b), a)
	}
	require.NotEqual(t, vectorOf(t, "claim 10000"), vectorOf(t, "claim 1000"))
	require.NotEqual(t, vectorOf(t, "car"), vectorOf(t, "care"))
}

func TestWordsFindTextWithoutSpaces(t *testing.T) {
	flood, fire := vectorOf(t, "本保险不承保洪水造成的损失"), vectorOf(t, "火灾发生后应立即通知公司")
	query := vectorOf(t, "洪水造成")
	require.Greater(t, cosine(&query, &flood), cosine(&query, &fire)+0.2)
}

func FuzzOnlyEmptyTextHasNoVector(f *testing.F) {
	for _, text := range []string{"", " ", "...", "the of and", "🌊", "\x00", "\u00ad", "\u0301", "ies", clause} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		v, ok := Hashed{}.Embed(text)
		require.Equal(t, text != "", ok)
		if ok {
			require.InDelta(t, 1, cosine(&v, &v), 1e-5)
		}
	})
}

func TestNormalize(t *testing.T) {
	filled := func(x float32) []float32 { return slices.Repeat([]float32{x}, DefaultDimensions) }
	for _, x := range []float32{1, 1e38, math.MaxFloat32, math.SmallestNonzeroFloat32} {
		v := filled(x)
		require.NoError(t, content.Normalize(v, v))
		require.Equal(t, filled(0.125), v)
	}
	for cause, v := range map[string][]float32{
		"63 dimensions": filled(1)[1:],
		"zeros":         filled(0),
		"NaN":           append(filled(1)[1:], float32(math.NaN())),
		"infinity":      append(filled(1)[1:], float32(math.Inf(-1))),
	} {
		require.ErrorContains(t, content.Normalize(filled(0), v), cause)
	}
}

func BenchmarkEmbed(b *testing.B) {
	b.SetBytes(int64(len(clause)))
	b.ReportAllocs()
	for b.Loop() {
		Hashed{}.Embed(clause)
	}
}
