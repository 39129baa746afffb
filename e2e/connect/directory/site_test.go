//go:build samba

package directory

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	rpc "connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/client"
	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/ingest/connect"
	"larkmoor.example/picket/internal/lab/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of the nights")
	seeds     = flag.Uint64("seeds", 1, "how many seeds to run")
	smallest  = rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 1}}
)

// A site is a cluster, and a directory that is connected to it as the source "staff".
type site struct {
	t       *testing.T
	cluster *rig.Cluster
	client  *client.Client
	state   string
	// key, if set, is used in place of the cluster's folder.
	key string
	connection
}

type connection struct{ address, caFile, account, password string }

func newSite(t *testing.T, to connection) *site {
	s := &site{t: t, state: t.TempDir(), connection: to}
	s.use(rig.Start(t, smallest))
	return s
}

func (s *site) use(c *rig.Cluster) { s.cluster, s.client = c, c.Client(client.Config{}) }

func (s *site) command(flags ...string) *exec.Cmd {
	args := []string{"connect", "--dir", s.cluster.Dir, "--source", "staff", "--state", s.state, "--directory-ca", s.caFile, s.address}
	if s.key != "" {
		args[1], args[2] = "--url", s.cluster.URL(0)
	}
	cmd := exec.CommandContext(s.t.Context(), rig.Binary(s.t), append(args, flags...)...)
	cmd.Env = append(os.Environ(), "PICKET_SOURCE_USER="+s.account, "PICKET_SOURCE_PASSWORD="+s.password, "PICKET_KEY="+s.key)
	return cmd
}

// tryPass returns what the command printed as its error.
func (s *site) tryPass(flags ...string) (report connect.Report, _ error) {
	var stderr bytes.Buffer
	cmd := s.command(append(flags, "--once", "--json")...)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		return report, errors.New(stderr.String())
	}
	return report, json.Unmarshal(out, &report)
}

func (s *site) pass(flags ...string) connect.Report {
	s.t.Helper()
	report, err := s.tryPass(flags...)
	require.NoError(s.t, err)
	return report
}

// follow runs a connector until it is killed, or the test ends.
func (s *site) follow() (kill func()) {
	cmd := s.command("--every", "50ms")
	require.NoError(s.t, cmd.Start())
	kill = func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	}
	s.t.Cleanup(kill)
	return kill
}

// requireRefused makes a pass with an altered connection. It must fail, and write nothing at all.
func (s *site) requireRefused(want string, alter func(*connection), flags ...string) {
	s.t.Helper()
	revision := func() uint64 { return s.cluster.Status(s.cluster.Role(cluster.Permissions)[0]).GetPermissions() }
	altered, before := *s, revision()
	alter(&altered.connection)
	_, err := altered.tryPass(flags...)
	require.ErrorContains(s.t, err, want)
	require.NotContains(s.t, err.Error(), altered.password)
	require.Equal(s.t, before, revision())
}

func (s *site) picket(command string, args ...string) string {
	s.t.Helper()
	out, err := rig.Run(s.t, append([]string{command, "--dir", s.cluster.Dir}, args...)...)
	require.NoError(s.t, err)
	return out
}

// principal looks an entry up in the connector's table.
func (s *site) principal(dn string) string {
	text, err := os.ReadFile(filepath.Join(s.state, "principals.csv"))
	require.NoError(s.t, err)
	lines, err := csv.NewReader(bytes.NewReader(text)).ReadAll()
	require.NoError(s.t, err)
	byDN := map[string]string{}
	for _, line := range lines {
		byDN[strings.ToLower(line[2])] = line[0]
	}
	return byDN[strings.ToLower(dn)]
}

// put stores a document with a share's rules, given as pairs of a relation and a subject.
func (s *site) put(id string, rules ...string) {
	s.t.Helper()
	req := &picketv1.WritePermissionsRequest{Source: connect.RuleSource, Authoritative: true, AllowUnknown: true}
	for i := 0; i < len(rules); i += 2 {
		r := &picketv1.Relationship{Object: "doc:" + id, Relation: rules[i], Subject: rules[i+1]}
		req.Changes = append(req.Changes, &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Add{Add: r}})
	}
	_, err := s.client.WritePermissions(s.t.Context(), req)
	require.NoError(s.t, err)
	_, err = s.client.PutDocuments(s.t.Context(), &picketv1.PutDocumentsRequest{
		Documents: []*picketv1.Document{{Id: id, Chunks: []*picketv1.Chunk{{Text: "Water entered the cellar of " + id}}}},
	})
	require.NoError(s.t, err)
}

func (s *site) reads(user, id string) bool {
	s.t.Helper()
	_, err := s.client.GetDocument(s.t.Context(), &picketv1.GetDocumentRequest{User: user, DocumentId: id})
	if rpc.CodeOf(err) == rpc.CodeNotFound {
		return false
	}
	require.NoError(s.t, err)
	return true
}
