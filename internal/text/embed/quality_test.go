package embed

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"slices"
	"strings"
	"testing"
	"unicode"

	"github.com/stretchr/testify/require"
)

// sampleClauses returns every clause, and the positions of those to search for.
// The weights were chosen on the other half of the contracts.
func sampleClauses(t *testing.T) (clauses []string, heldOut []int) {
	data, err := os.ReadFile("../../../../shared/data/contracts.jsonl")
	if errors.Is(err, fs.ErrNotExist) {
		t.Skip("the sample contracts are absent")
	}
	require.NoError(t, err)
	for n, line := range slices.Collect(bytes.Lines(data)) {
		var doc struct{ Chunks []struct{ Text string } }
		require.NoError(t, json.Unmarshal(line, &doc))
		for _, chunk := range doc.Chunks {
			if n%2 == 1 && len(clauses)%3 == 0 {
				heldOut = append(heldOut, len(clauses))
			}
			clauses = append(clauses, chunk.Text)
		}
	}
	return clauses, heldOut
}

func distinctWords(text string) (words []string) {
	for _, word := range strings.FieldsFunc(strings.ToLower(text), func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) }) {
		if !slices.Contains(words, word) {
			words = append(words, word)
		}
	}
	return words
}

func TestDistinctiveWordsFindTheirClause(t *testing.T) {
	clauses, heldOut := sampleClauses(t)
	vectors := make([][DefaultDimensions]float32, len(clauses))
	frequency := map[string]int{}
	for i, text := range clauses {
		vectors[i] = vectorOf(t, text)
		for _, word := range distinctWords(text) {
			frequency[word]++
		}
	}
	for _, c := range []struct {
		words int
		least float64
	}{{3, 0.75}, {5, 0.9}, {8, 0.95}} {
		var first, topTen float64
		for _, target := range heldOut {
			words := distinctWords(clauses[target])
			slices.SortStableFunc(words, func(a, b string) int { return cmp.Compare(frequency[a], frequency[b]) })
			query := vectorOf(t, strings.Join(words[:min(c.words, len(words))], " "))
			better := countBetter(&query, vectors, target)
			if better == 0 {
				first++
			}
			if better < 10 {
				topTen++
			}
		}
		n := float64(len(heldOut))
		t.Logf("%d rarest words, %d queries: first %.2f, in the top ten %.2f", c.words, len(heldOut), first/n, topTen/n)
		require.Greater(t, topTen/n, c.least)
	}
}

func countBetter(query *[DefaultDimensions]float32, vectors [][DefaultDimensions]float32, target int) (better int) {
	score := cosine(query, &vectors[target])
	for i := range vectors {
		if cosine(query, &vectors[i]) > score {
			better++
		}
	}
	return better
}
