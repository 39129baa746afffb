package e2e

import (
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/rig"
)

func TestEveryMetricIsDocumentedAndEveryAlertHasItsMetric(t *testing.T) {
	c, s := start(t, rig.Options{})
	_, err := s.WritePermissions(s.ctx(), &pb.WritePermissionsRequest{
		Source: "connect.claims", SourceNote: []byte(`{"kind": "smb", "read_at": "2026-01-01T00:00:00Z", "until": "2026-01-02T00:00:00Z"}`),
	})
	require.NoError(t, err)
	s.texts("ana", s.share("ana", doc("memo", "flood"))...)
	require.Error(t, errorOf(s.Search(s.ctx(), everything(""))))
	var scraped strings.Builder
	for _, node := range c.Nodes {
		resp, err := http.Get("http://" + node.MetricsAddr + "/metrics")
		require.NoError(t, err)
		_, err = io.Copy(&scraped, resp.Body)
		require.NoError(t, err)
		require.NoError(t, resp.Body.Close())
	}
	require.Regexp(t, `picket_gateway_refusals_total\{.*reason="BAD_REQUEST"\} 1\n`, scraped.String())

	manual, err := os.ReadFile("../docs/reference/monitoring.md")
	require.NoError(t, err)
	for _, metric := range regexp.MustCompile(`# TYPE (picket_[a-z]+_)(\w+)`).FindAllStringSubmatch(scraped.String(), -1) {
		_, table, _ := strings.Cut(string(manual), "| `"+metric[1]+"` |")
		table, _, _ = strings.Cut(table, "\n\n")
		require.True(t, strings.Contains(table, "`"+metric[2]+"`"), "docs/reference/monitoring.md lacks %s%s", metric[1], metric[2])
	}
	rules, err := os.ReadFile("../packaging/alerts.yml")
	require.NoError(t, err)
	for _, name := range regexp.MustCompile(`picket_\w+`).FindAllString(string(rules), -1) {
		require.True(t, regexp.MustCompile(`\n`+name+`[ {]`).MatchString(scraped.String()), "no node serves %s", name)
	}
}
