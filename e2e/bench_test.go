package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/lab/rig"
)

// bench runs a small, slow benchmark, and requires that it checked answers and found them right. It returns
// the printed report.
func bench(t *testing.T, flags ...string) string {
	file := filepath.Join(t.TempDir(), "report.json")
	out, err := rig.Run(t, append([]string{
		"bench", "--chunks", "20000", "--rate", "100", "--permission-rate", "50", "--document-rate", "20",
		"--warmup", "0s", "--duration", "2s", "--event-at", "500ms", "--json", file,
	}, flags...)...)
	require.NoError(t, err, out)
	require.Regexp(t, `\nRESULT worst_p99_ms=\S+ min_recall=\S+ violations=0 failed=\d+ rate=\d+ cpu_ms=\S+\n$`, out)
	text, err := os.ReadFile(file)
	require.NoError(t, err)
	var report struct{ Checks struct{ Checked int } }
	require.NoError(t, json.Unmarshal(text, &report))
	require.Greater(t, report.Checks.Checked, 50, out)
	return out
}

func TestBenchRunsItsOwnCluster(t *testing.T) {
	t.Parallel()
	rig.Reserve(t)
	data := t.TempDir()
	out := bench(t, "--store-replicas", "1", "--data", data, "--costs")
	require.Regexp(t, `\nbare TCP handshake +[1-9]\d* +0 `, out)
	if runtime.GOOS == "linux" {
		require.Regexp(t, `(?s)the busiest store replica, \S+ [1-9].*\na read, with no writes .*\na write, with no reads `, out)
	}
	left, err := os.ReadDir(data)
	require.NoError(t, err)
	require.Empty(t, left)
}

func TestBenchRunsAgainOnAChurnedCluster(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, rig.Options{})
	for _, part := range []string{"1/2", "0/2"} {
		_, err := rig.Run(t, "bench", "--dir", c.Dir, "--chunks", "20000", "--load-only", "--part", part)
		require.NoError(t, err)
	}
	bench(t, "--dir", c.Dir, "--skip-load", "--event", "retraction-storm", "--protocol", "grpc")
	bench(t, "--dir", c.Dir, "--event", "remove-group", "--protocol", "json")
	bench(t, "--dir", c.Dir, "--skip-load", "--by", "both", "--range", "year=2010..2019")
	bench(t, "--dir", c.Dir, "--skip-load", "--op", "get")
	bench(t, "--dir", c.Dir, "--skip-load", "--op", "floor")
	out, err := rig.Run(t, "bench", "--dir", c.Dir, "--chunks", "20000", "--skip-load", "--extra-load",
		"--rate", "50", "--warmup", "0s", "--duration", "1s")
	require.NoError(t, err)
	require.Regexp(t, `(?s)checked 0 answers.*RESULT .* rate=[1-9]`, out)

	_, err = rig.Run(t, "bench", "--dir", c.Dir, "--chunks", "30000")
	require.ErrorContains(t, err, "another corpus")
}

func TestBenchChecksAStormOfReissuesBesideAPausedShard(t *testing.T) {
	t.Parallel()
	rig.Reserve(t)
	out := bench(t, "--data", t.TempDir(), "--workload", "claims", "--event", "reissue-storm", "--pause", "index-0-0", "--pause-for", "500ms")
	require.Regexp(t, `\n[1-9]\d* documents were put again`, out)
}

func TestBenchChecksClaimsBesideANeighbour(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, rig.Options{})
	bench(t, "--dir", c.Dir, "--workload", "claims", "--folder-rate", "50", "--neighbour", "wide,list")
}

func TestBenchChecksTypedSearches(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, rig.Options{})
	typed := []string{"--dir", c.Dir, "--workload", "typed", "--folder-rate", "20"}
	out := bench(t, append(typed, "--by", "both", "--paste", "one-user,anyone,costliest")...)
	require.Regexp(t, `(?s)\nany, second page +[1-9].*\n500 pasted words +[1-9]`, out)

	// With no writes, every answer must be exact. The cluster is asked how it is as one of another release would be.
	out = bench(t, append(typed, "--skip-load", "--cluster-binary", rig.Binary(t),
		"--permission-rate", "0", "--document-rate", "0", "--folder-rate", "0")...)
	require.Regexp(t, `\ncompared [1-9]\d+ answers with exact search`, out)
	require.Contains(t, out, " min_recall=1.0000 ")
}

func TestBenchNamesTheWrongFlag(t *testing.T) {
	t.Parallel()
	for flag, value := range map[string]string{
		"--chunks": "5", "--vectors": "round", "--rate": "NaN", "--part": "2/2", "--protocol": "ftp",
		"--event": "flood", "--filter": "line=cheese", "--limit": "0", "--op": "put", "--duration": "0s",
		"--workload": "heavy", "--claims": "5000", "--neighbour": "loud", "--paste": "anyone",
	} {
		_, err := rig.Run(t, "bench", flag, value)
		require.ErrorContains(t, err, "picket: "+flag)
	}
}

func TestBenchRidesOutAZonesLossAndOneMoreCrash(t *testing.T) {
	t.Parallel()
	rig.Reserve(t)
	out := bench(t, "--shards", "1", "--replicas", "3", "--gateways", "3", "--event", "zone-and-crash", "--pause-for", "4s", "--duration", "6s")
	require.Contains(t, out, "the longest gap between answers")

	_, err := rig.Run(t, "bench", "--event", "zone-killed")
	require.ErrorContains(t, err, "needs three zones")
	_, err = rig.Run(t, "bench", "--event", "upgrade")
	require.ErrorContains(t, err, "--upgrade-from")
}
