package shard

import (
	"slices"
	"strings"
	"testing"
	"time"

	"larkmoor.example/picket/internal/lab/bench/larkmoor"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/keyword"
)

// BenchmarkSearchBox is BenchmarkTyped for the calls that counts, sorts and typos make, each with its share of twenty shards'.
func BenchmarkSearchBox(b *testing.B) {
	c, s := openTyped(b)
	defer s.Close()
	counting := func(phrases bool) func(*typedSearch) bool {
		return func(t *typedSearch) bool {
			t.req.Limit, t.req.Listing = 570, &wire.ListingRequest{Facets: []string{"line", "year"}}
			return strings.Contains(t.Text, `"`) == phrases
		}
	}
	for _, each := range []struct {
		name   string
		adjust func(*typedSearch) (suits bool)
	}{
		{"plain", func(*typedSearch) bool { return true }},
		{"count", counting(false)},
		{"phrase", counting(true)},
		{"sort", func(t *typedSearch) bool {
			t.req.Limit, t.req.Listing = 8, &wire.ListingRequest{Order: &wire.Order{Key: "received", Descending: true}}
			return true
		}},
		{"neighbours", func(t *typedSearch) bool {
			t.req, t.samples.Limit, t.samples.SampleTerms = t.samples, 4, nil
			for _, n := range keyword.Neighbours(strings.Fields(t.Text)[0][1:]) {
				t.req.SampleTerms = append(t.req.SampleTerms, uint64(n.Term))
			}
			t.req.SampleTerms = slices.Compact(slices.Sorted(slices.Values(t.req.SampleTerms)))
			return t.Kind == larkmoor.FewWords
		}},
		{"spelling", func(t *typedSearch) bool {
			word := strings.ToLower(strings.Fields(t.Text)[0]) + "ed"
			form := keyword.Parse(`"` + word + `"`)
			t.req.Limit, t.req.Listing, t.req.Keywords.Query = 1, &wire.ListingRequest{Spelling: word}, form.Encode(form.Weigh(nil))
			return t.Kind == larkmoor.FewWords
		}},
	} {
		b.Run(each.name, func(b *testing.B) {
			var searches []typedSearch
			for i := uint64(0); len(searches) < *typedQueries; i++ {
				if t := c.typedSearch(s, c.TypedQuery(*typedRun, i), i); t.Kind != larkmoor.Question && each.adjust(&t) {
					t.req.Vector, searches = nil, append(searches, t)
				}
			}
			for b.Loop() {
				c.timeSearchBox(b, s, searches)
			}
		})
	}
}

func (c *madeCorpus) timeSearchBox(b *testing.B, s *Shard, searches []typedSearch) {
	times, found := make([]time.Duration, len(searches)), 0
	c.reads.Store(0)
	for i, t := range searches {
		began := time.Now()
		switch {
		case t.req.Listing != nil:
			found += len(s.List(t.req, onlyTurn{}, nil).Contents)
		case t.req.Keywords != nil:
			found += len(s.Search(t.req))
		default:
			found += len(s.Sample(t.req, onlyTurn{}).Lists)
		}
		times[i] = time.Since(began)
	}
	c.reportTyped(b, searches, times)
	b.ReportMetric(float64(c.reads.Load())/float64(len(searches)), "reads/search")
	b.ReportMetric(float64(found), "found")
}
