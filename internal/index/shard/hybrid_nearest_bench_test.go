package shard

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"larkmoor.example/picket/internal/lab/bench/larkmoor"
	"larkmoor.example/picket/internal/text/keyword"
)

// BenchmarkNearestWithTheWords prints how often an auditor's first ten hits have the chunk that they are looking for: one from which the
// words were taken, and which is nearest by vector. It takes BenchmarkTyped's flags. Give it -benchtime 1x and -v.
func BenchmarkNearestWithTheWords(b *testing.B) {
	c, s := openTyped(b)
	defer s.Close()
	kinds := []struct {
		name  string
		words func(text []string, random *rand.Rand) string
	}{
		{"one word", anyWords(1)}, {"two words", anyWords(2)}, {"three words", anyWords(3)}, {"four words", anyWords(4)},
		{"question", anyWords(10)},
		{"phrase", func(text []string, random *rand.Rand) string {
			return `"` + strings.Join(text[random.IntN(len(text)-3):][:3], " ") + `"`
		}},
	}
	for b.Loop() {
		for _, kind := range kinds {
			for _, similarity := range []float64{0.9, 0.8, 0} {
				random := rand.New(rand.NewPCG(*typedRun, 1))
				found, asked := 0, 0
				for i := range uint64(*typedQueries) {
					q := larkmoor.TypedQuery{User: c.UsersOf(larkmoor.Auditor)[0]}
					byVector := c.typedSearch(s, q, i).req
					byVector.Keywords, byVector.Limit = nil, 1
					sought := s.Search(byVector)[0]
					if similarity > 0 { // or else the vector is only about the chunk's topic
						var own larkmoor.Vector
						c.Vector(sought.Key, sought.Chunk, own[:])
						byVector.Vector = vectorAt(similarity, own[:], random)
						if nearest := s.Search(byVector)[0]; nearest.Key != sought.Key || nearest.Chunk != sought.Chunk {
							continue
						}
					}
					_, text, _ := c.Text(sought.Key, sought.Chunk)
					q.Text = kind.words(strings.Fields(text), random)
					t := c.typedSearch(s, q, i)
					t.useBoth()
					req := t.req
					req.Vector, req.Limit = byVector.Vector, 10
					asked++
					if slices.ContainsFunc(s.Search(req), func(h Hit) bool { return h.Key == sought.Key && h.Chunk == sought.Chunk }) {
						found++
					}
				}
				fmt.Fprintf(b.Output(), "%-12s at %.1f: %d of %d\n", kind.name, similarity, found, asked)
			}
		}
	}
}

// anyWords draws so many of a text's words, other than stop words and numbers.
func anyWords(count int) func([]string, *rand.Rand) string {
	return func(text []string, random *rand.Rand) string {
		text = slices.DeleteFunc(text, func(word string) bool {
			return strings.ContainsAny(word, "0123456789") || len(keyword.Parse("flood "+word).Terms) < 2
		})
		random.Shuffle(len(text), func(i, j int) { text[i], text[j] = text[j], text[i] })
		return strings.Join(text[:min(count, len(text))], " ")
	}
}

// vectorAt returns a random unit vector that has some similarity to another.
func vectorAt(similarity float64, to []float32, random *rand.Rand) []float32 {
	aside := make([]float32, len(to))
	for d := range aside {
		aside[d] = float32(random.NormFloat64())
	}
	along := dot(aside, to)
	for d := range aside {
		aside[d] -= along * to[d]
	}
	scale := float32(math.Sqrt((1 - similarity*similarity) / float64(dot(aside, aside))))
	for d := range aside {
		aside[d] = float32(similarity)*to[d] + scale*aside[d]
	}
	return aside
}
