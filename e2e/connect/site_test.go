//go:build samba

package connect

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path"
	"strings"
	"sync"
	"testing"
	"time"

	rpc "connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/client"
	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/ingest/connect"
	"larkmoor.example/picket/internal/ingest/importer"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/lab/sambatest"
)

var smallest = rig.Options{Options: cluster.Options{
	Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 1, Settings: cluster.Settings{StagingEpoch: 2 * time.Second}, // a purge waits for that
}}

// A site is a cluster, and one share that is connected to it.
type site struct {
	t       testing.TB
	domain  *sambatest.Domain
	source  string
	share   string
	admin   *sambatest.Share
	cluster *rig.Cluster
	client  *client.Client
	state   string
	// account reads the share, with password.
	account, password string
	flags             []string
	// inDirectory keeps two passes of the directory apart. stopAnswering leaves the share's questions unanswered.
	inDirectory   *sync.Mutex
	stopAnswering func()
}

const (
	everyoneReads = "D:P(A;;0x1200a9;;;WD)"
	everyoneAll   = "D:P(A;OICI;FA;;;WD)"
)

// newSite connects a share as the source "claims".
func newSite(t testing.TB, d *sambatest.Domain, share string) *site {
	s := &site{t: t, domain: d.For(t), source: "claims", share: share, account: sambatest.Admin, password: sambatest.Password, inDirectory: &sync.Mutex{}}
	s.empty()
	s.use(rig.Start(t, smallest))
	s.readDirectory()
	return s
}

// another connects the domain's other share to the same cluster, as the source "other".
func (s *site) another() *site {
	other := *s
	if other.source, other.share, other.flags = "other", sambatest.UnixShare, nil; s.share == other.share {
		other.share = sambatest.WindowsShare
	}
	other.empty()
	other.startAnswering()
	return &other
}

// empty leaves nothing in the share, or in the connector's state.
func (s *site) empty() {
	left, err := os.ReadDir(s.domain.Path(s.share))
	require.NoError(s.t, err)
	for _, entry := range left {
		require.NoError(s.t, os.RemoveAll(s.domain.Path(s.share, entry.Name())))
	}
	s.admin, err = s.domain.Mount(sambatest.Admin, s.share)
	require.NoError(s.t, err)
	s.t.Cleanup(s.admin.Close)
	s.admin.SetRules("", everyoneAll)
	s.state = s.t.TempDir()
}

func (s *site) use(c *rig.Cluster) {
	if s.stopAnswering != nil {
		s.stopAnswering()
	}
	s.cluster, s.client = c, c.Client(client.Config{})
	s.startAnswering()
}

// startAnswering reads the directory whenever the share waits for it, and only then, so that a story decides what else is fresh.
func (s *site) startAnswering() {
	ctx, cancel := context.WithCancel(s.t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		for clock.Sleep(ctx, 20*time.Millisecond) {
			share := s.note(ctx, s.source)
			if len(share.WaitsFor) == 0 || s.note(ctx, "staff").Answers[s.source] == share.Question || ctx.Err() != nil {
				continue
			}
			if out, err := s.tryDirectory(); err != nil {
				s.t.Logf("the directory's pass: %v: %s", err, out)
			}
		}
	})
	s.stopAnswering = func() {
		cancel()
		running.Wait()
	}
	s.t.Cleanup(s.stopAnswering)
}

// note is empty if the source has none, or the cluster is down.
func (s *site) note(ctx context.Context, source string) (note connect.Note) {
	page, _ := importer.Over(s.client).ListPermissions(ctx, &picketv1.ListPermissionsRequest{OnlyNotes: true})
	_ = json.Unmarshal(page.GetSourceNotes()[connect.NotePrefix+source], &note)
	return note
}

func (s *site) command(flags ...string) *exec.Cmd {
	args := []string{"connect", "--dir", s.cluster.Dir, "--source", s.source, "--state", s.state, "smb://" + sambatest.Host + "/" + s.share}
	cmd := exec.CommandContext(s.t.Context(), rig.Binary(s.t), append(append(args, s.flags...), flags...)...)
	cmd.Env = append(os.Environ(), "PICKET_SOURCE_USER="+s.account+"@"+sambatest.Realm, "PICKET_SOURCE_PASSWORD="+s.password)
	return cmd
}

func (s *site) directoryCommand(flags ...string) *exec.Cmd {
	args := []string{"connect", "--dir", s.cluster.Dir, "--source", "staff", "--directory-ca", s.domain.CAFile, "ldaps://" + sambatest.Host + "/" + sambatest.BaseDN}
	cmd := exec.CommandContext(s.t.Context(), rig.Binary(s.t), append(args, flags...)...)
	cmd.Env = append(os.Environ(), "PICKET_SOURCE_USER="+sambatest.Admin+"@"+sambatest.Realm, "PICKET_SOURCE_PASSWORD="+sambatest.Password)
	return cmd
}

func (s *site) tryDirectory(flags ...string) ([]byte, error) {
	s.inDirectory.Lock()
	defer s.inDirectory.Unlock()
	return s.directoryCommand(append(flags, "--once")...).CombinedOutput()
}

func (s *site) readDirectory() {
	s.t.Helper()
	out, err := s.tryDirectory()
	require.NoError(s.t, err, "%s", out)
}

// tryPass returns what the command printed as its error.
func (s *site) tryPass(flags ...string) (report connect.Report, _ error) {
	var stderr bytes.Buffer
	cmd := s.command(append(flags, "--once", "--json")...)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if len(out) > 0 {
		require.NoError(s.t, json.Unmarshal(out, &report))
	}
	if err != nil {
		return report, errors.New(stderr.String())
	}
	return report, nil
}

func (s *site) pass(flags ...string) connect.Report {
	s.t.Helper()
	report, err := s.tryPass(flags...)
	require.NoError(s.t, err)
	return report
}

// follow runs a connector until it is killed, or the test ends.
func (s *site) follow(flags ...string) (kill func()) {
	cmd := s.command(flags...)
	require.NoError(s.t, cmd.Start())
	kill = func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	}
	s.t.Cleanup(kill)
	return kill
}

func (s *site) picket(command string, args ...string) string {
	s.t.Helper()
	out, err := rig.Run(s.t, append([]string{command, "--dir", s.cluster.Dir}, args...)...)
	require.NoError(s.t, err)
	return out
}

func (s *site) write(name, text, rules string) {
	s.t.Helper()
	if folder := path.Dir(name); folder != "." {
		require.NoError(s.t, s.admin.MkdirAll(folder, 0o777))
	}
	require.NoError(s.t, s.admin.WriteFile(name, []byte(text), 0o666))
	if rules != "" {
		s.admin.SetRules(name, rules)
	}
}

// served returns the text that Picket gives a user for a path, or "".
func (s *site) served(user, name string) string {
	s.t.Helper()
	resp, err := s.client.GetDocument(s.t.Context(), &picketv1.GetDocumentRequest{User: user, DocumentId: s.source + "/" + name})
	if rpc.CodeOf(err) == rpc.CodeNotFound {
		return ""
	}
	require.NoError(s.t, err)
	var chunks []string
	for _, chunk := range resp.GetDocument().GetChunks() {
		chunks = append(chunks, chunk.GetText())
	}
	return strings.Join(chunks, "\n\n")
}

// lease returns the start of the share's last whole pass, and the end of its lease.
func (s *site) lease() [2]time.Time {
	s.t.Helper()
	note := s.note(s.t.Context(), "claims")
	require.NotZero(s.t, note.Until)
	return [2]time.Time{note.ReadAt, note.Until}
}

// isListed reports whether a report names a path, or a folder above it, as closed more.
func isListed(report connect.Report, name string) bool {
	for _, ids := range report.ClosedMore {
		for _, id := range ids {
			if id == "claims/"+name || strings.HasSuffix(id, "/") && strings.HasPrefix("claims/"+name, id) {
				return true
			}
		}
	}
	return false
}
