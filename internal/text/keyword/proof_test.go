package keyword

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// decoyFor returns another word with the same code.
func decoyFor(word string) string {
	for n, want := 0, meaningOf(word, false).code; ; n++ {
		if decoy := fmt.Sprint("x", n); meaningOf(decoy, false).code == want {
			return decoy
		}
	}
}

func TestAProofIsNeverMisledByAWording(t *testing.T) {
	random, r := rand.New(rand.NewPCG(1, 0)), NewReader()
	defer r.Close()
	for phrase, otherForms := range map[string]string{
		"flood damage": "floods damaged", "the use": "using used", "tried willing": "try will", "dying to go": "die going", "of 2026": "2027",
	} {
		q, pool := Parse(`"`+phrase+`"`), strings.Fields(phrase+" "+otherForms)
		for word := range strings.FieldsSeq(phrase) {
			if stopWords[word] == 0 {
				pool = append(pool, decoyFor(word))
			}
		}
		r.Read("", strings.Join(pool, " "))
		proof, vocabulary := q.NewProof(r), r.AppendWords(nil, nil, func(uint64) bool { return true })
		formsOf := func(w *Word) []Word {
			return slices.DeleteFunc(slices.Clone(vocabulary), func(other Word) bool { return other.Term != w.Term || other.Group != w.Group })
		}
		require.True(t, proof.Enter(formsOf), phrase)
		proven, misleading := 0, 0
		for range 20_000 {
			var text []string
			for range 2 + random.IntN(1+random.IntN(40)) {
				text = append(text, pool[random.IntN(len(pool))])
			}
			inTitle := random.IntN(min(5, len(text)))
			r.Read(strings.Join(text[:inTitle], " "), strings.Join(text[inTitle:], " "))
			wording := r.AppendWording(nil)
			if proof.Proves(wording, func(term Term) Posting { return r.tally(term).Posting() }) {
				proven++
				require.True(t, q.PhrasesIn(r), "%s in %s", phrase, text)
			} else if q.MayHavePhrases(wording) && !q.PhrasesIn(r) {
				misleading++
			}
		}
		require.Greater(t, min(proven, misleading), 5, phrase)
	}
}

func TestAProofDoesNotApplyWhereTwoFormsShareACode(t *testing.T) {
	r := NewReader()
	defer r.Close()
	r.Read("", "flood")
	own, _ := WordOf("flood")
	twin, _ := WordOf("floods")
	twin.code = own.code
	require.False(t, Parse(`"flood"`).NewProof(r).Enter(func(*Word) []Word { return []Word{own, twin} }))
}
