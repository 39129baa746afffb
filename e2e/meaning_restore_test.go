package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/embedtest"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/text/embed"
	"larkmoor.example/picket/internal/text/embed/endpoint"
)

func TestPrefixesAndTheLeastSimilarityAcrossARestore(t *testing.T) {
	service, backup := embedtest.Start(t), filepath.Join(t.TempDir(), "backup")
	withPrefixes := func(query, passage string) rig.Options {
		return smallClusterWith(cluster.Embedding{
			Space:  embed.Space{Dimensions: 256, Model: embedtest.Model, QueryPrefix: query, PassagePrefix: passage},
			Config: endpoint.Config{URL: service.URL, KeyFile: inputFile(t, "key", embedtest.Key)},
		})
	}
	c, s := start(t, withPrefixes("query: ", "passage: "))
	s.share("ana", doc("near", "flood"), doc("struck", "flood struck"))
	s.retract("struck")
	picket(t, "settings", "--dir", c.Dir, "--min-similarity", "0.9")
	mustRun(t, "backup", "--dir", c.Dir, backup)
	c.Stop(c.All()...)

	for _, to := range []struct {
		query, passage, similarity string
		sent, found                []string
	}{
		{"query: ", "passage: ", "0.9", []string{"passage: " + endpoint.Probe, "query: inundation"}, nil},
		{"q: ", "p: ", "default", []string{"p: flood", "q: inundation"}, []string{"flood"}},
	} {
		service.TakeCalls()
		c := rig.Start(t, withPrefixes(to.query, to.passage))
		mustRun(t, "restore", "--dir", c.Dir, backup)
		mustRun(t, "release", "--accept-gap", "--dir", c.Dir)
		c.WaitReady()
		s := open(t, c)
		before := s.searchOnce(&pb.SearchRequest{User: "ana", Text: "flood", Mode: pb.SearchMode_SEARCH_MODE_KEYWORD}).Snapshot
		require.Equal(t, to.found, textsOf(s.searchOnce(&pb.SearchRequest{User: "ana", Text: "inundation"}, before)))
		require.Equal(t, to.sent, inputsOf(service.TakeCalls()))
		require.Contains(t, picket(t, "settings", "--dir", c.Dir), "min_similarity   "+to.similarity)
		c.Stop(c.All()...)
	}
}
