package keyword

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var cranfieldDir = flag.String("cranfield", "", "the folder with the Cranfield collection, for BenchmarkHybridRelevance")

type abstract struct {
	ID, Title string
	Chunks    []struct{ Text string }
}

type judgedQuestion struct {
	Text     string
	Relevant []string
}

// BenchmarkHybridRelevance prints the nDCG@10 of hybrid scores, without Query.BesideVector, with it, and with a place kept for the
// nearest chunk with a word too. It does so for whole questions and for their rarest words. Latent semantic analysis of the collection stands in for a model. Give it -benchtime 1x and -v.
func BenchmarkHybridRelevance(b *testing.B) {
	if *cranfieldDir == "" {
		b.Skip("it needs -cranfield")
	}
	abstracts, questions := readJSONLines[abstract](b, "documents.jsonl"), readJSONLines[judgedQuestion](b, "queries.jsonl")
	var readers []*Reader
	for _, a := range abstracts {
		r := NewReader()
		defer r.Close()
		r.Read(a.Title, a.Chunks[0].Text)
		readers = append(readers, r)
	}
	for b.Loop() {
		for _, dimensions := range []int{64, 200} {
			model := fitLatentModel(abstracts, dimensions)
			for _, words := range []int{0, 1, 2, 3, 4} {
				var gains [2][3]float64 // by the vector, and by the formula
				for _, question := range questions {
					text := cmp.Or(model.rarestWords(question.Text, words), question.Text)
					query := Parse(text)
					census := NewCensus(query)
					for i, r := range readers {
						if query.Sampled() != nil {
							census.Add(abstracts[i].ID, 0, r.Length(), r.Has)
						}
					}
					for i, embedded := range []string{text, question.Text} {
						for j := range gains[i] {
							query.BesideVector = j > 0
							order := fusedOrder(query.Scorer(census.Weights()), readers, model.similarities(embedded), j == 2)
							gains[i][j] += question.gain(abstracts, order) / float64(len(questions))
						}
					}
				}
				fmt.Fprintf(b.Output(), "%d dimensions, %d words (0 is all): %.4f with their own vector, and %.4f with the question's\n",
					dimensions, words, gains[0], gains[1])
			}
		}
	}
}

func readJSONLines[T any](b *testing.B, name string) (values []T) {
	data, err := os.ReadFile(filepath.Join(*cranfieldDir, name))
	require.NoError(b, err)
	for line := range strings.Lines(string(data)) {
		var value T
		require.NoError(b, json.Unmarshal([]byte(line), &value))
		values = append(values, value)
	}
	return values
}

// fusedOrder returns the chunks' places, the best first.
func fusedOrder(scorer *Scorer, readers []*Reader, similarities []float64, keepsPlace bool) []int {
	scores, order, nearest := make([]float32, len(readers)), make([]int, len(readers)), -1
	for i, r := range readers {
		points, matches := scorer.Score(r)
		if keepsPlace && matches && (nearest < 0 || similarities[i] > similarities[nearest]) && scorer.HasWordInTextOf(r) {
			nearest = i
		}
		scores[i], order[i] = scorer.Fuse(points, float32(similarities[i])), i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(scores[b], scores[a]) })
	if slices.Index(order, nearest) >= 10 {
		order[9] = nearest
	}
	return order
}

func (q judgedQuestion) gain(abstracts []abstract, order []int) float64 {
	var got, ideal float64
	for rank, at := range order[:10] {
		discount := 1 / math.Log2(float64(rank+2))
		if slices.Contains(q.Relevant, abstracts[at].ID) {
			got += discount
		}
		if rank < len(q.Relevant) {
			ideal += discount
		}
	}
	return got / ideal
}

// A latentModel projects a text's weighted terms on the directions in which the collection's vary most.
type latentModel struct {
	columns map[Term]int
	counts  []int // of the texts that have each term
	axes    [][]float64
	vectors [][]float64 // of the collection
}

func fitLatentModel(abstracts []abstract, dimensions int) *latentModel {
	m := &latentModel{columns: map[Term]int{}, vectors: make([][]float64, len(abstracts))}
	for _, a := range abstracts {
		for _, term := range slices.Sorted(maps.Keys(timesIn(a.Chunks[0].Text))) {
			if _, ok := m.columns[term]; !ok {
				m.columns[term], m.counts = len(m.counts), append(m.counts, 0)
			}
			m.counts[m.columns[term]]++
		}
	}
	var rows [][]weightedTerm
	for _, a := range abstracts {
		rows = append(rows, m.weigh(a.Chunks[0].Text))
	}
	random := rand.New(rand.NewPCG(1, 1))
	for range dimensions { // by power iteration, each at right angles to those before it
		axis := make([]float64, len(m.counts))
		for i := range axis {
			axis[i] = random.NormFloat64()
		}
		for range 30 {
			next := make([]float64, len(axis))
			for _, row := range rows {
				along := project(row, axis)
				for _, t := range row {
					next[t.column] += along * t.weight
				}
			}
			for _, earlier := range m.axes {
				along := innerProduct(next, earlier)
				for i := range next {
					next[i] -= along * earlier[i]
				}
			}
			axis = normalized(next)
		}
		m.axes = append(m.axes, axis)
	}
	for i, row := range rows {
		m.vectors[i] = m.embed(row)
	}
	return m
}

func timesIn(text string) map[Term]float64 {
	r, times := NewReader(), map[Term]float64{}
	defer r.Close()
	r.Read("", text)
	for term := range r.Terms {
		times[term]++
	}
	return times
}

type weightedTerm struct {
	column int
	weight float64
}

func (m *latentModel) weigh(text string) (row []weightedTerm) {
	var square float64
	for term, times := range timesIn(text) {
		if column, ok := m.columns[term]; ok {
			weight := (1 + math.Log(times)) * math.Log(float64(len(m.vectors))/float64(m.counts[column]))
			row, square = append(row, weightedTerm{column, weight}), square+weight*weight
		}
	}
	for i := range row {
		row[i].weight /= math.Sqrt(square)
	}
	return row
}

func (m *latentModel) embed(row []weightedTerm) (vector []float64) {
	for _, axis := range m.axes {
		vector = append(vector, project(row, axis))
	}
	return normalized(vector)
}

func (m *latentModel) similarities(text string) (list []float64) {
	query := m.embed(m.weigh(text))
	for _, vector := range m.vectors {
		list = append(list, innerProduct(query, vector))
	}
	return list
}

// rarestWords keeps so many of a text's words, in their order, of those that at least ten texts have.
func (m *latentModel) rarestWords(text string, most int) string {
	counts, words := map[string]int{}, strings.Fields(text)
	for _, word := range words {
		if terms := Parse(word).Terms; len(terms) == 1 && !terms[0].stop {
			if column, ok := m.columns[terms[0].Term]; ok && m.counts[column] >= 10 {
				counts[word] = m.counts[column]
			}
		}
	}
	rarest := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[a]-counts[b], cmp.Compare(a, b)) })
	rarest = rarest[:min(most, len(rarest))]
	return strings.Join(slices.DeleteFunc(words, func(word string) bool { return !slices.Contains(rarest, word) }), " ")
}

func project(row []weightedTerm, axis []float64) (sum float64) {
	for _, t := range row {
		sum += t.weight * axis[t.column]
	}
	return sum
}

func innerProduct(a, b []float64) (sum float64) {
	for i := range a {
		sum += a[i] * b[i]
	}
	return sum
}

func normalized(v []float64) []float64 {
	length := max(math.Sqrt(innerProduct(v, v)), 1e-12)
	for i := range v {
		v[i] /= length
	}
	return v
}
