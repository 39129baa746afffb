package e2e

import (
	"bufio"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/client"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func TestCommandsTakeWhatPeopleType(t *testing.T) {
	c, s := start(t, smallest)
	s.sees("ana", "home", true, s.share("ana", doc("home", "Flood is not covered."))...)
	s.sees("user:bo", "doc:odd", true, s.share("user:bo", doc("doc:odd", "Flood is odd."))...)
	// run returns both outputs together.
	run := func(args ...string) (string, error) {
		cmd := exec.CommandContext(t.Context(), rig.Binary(t), args...)
		cmd.Dir = t.TempDir()
		said, err := cmd.CombinedOutput()
		made, _ := os.ReadDir(cmd.Dir)
		require.Empty(t, made, "%q", args)
		return string(said), err
	}
	says := func(want string, args ...string) {
		t.Helper()
		said, err := run(append(args, "--dir", c.Dir)...)
		require.NoError(t, err, said)
		require.Contains(t, said, want)
	}

	t.Log("a name may have its type, unless an id really begins so")
	says("ana may see", "explain", "--user", "user:ana", "--doc", "doc:home")
	says("not covered", "search", "--user", "user:ana", "--document", "doc:home", "flood")
	says("Users: 1.", "who-can", "--doc", "doc:home")
	says("Documents: 1.", "can-see", "--user", "user:ana")
	says("Search", "audit", "who", "--user", "user:ana", "--doc", "doc:home")
	says("user:bo may see version 1 of doc:odd", "explain", "--user", "user:bo", "--doc", "doc:odd")
	says("is odd", "search", "--user", "user:bo", "--document", "doc:odd", "flood")
	says(`"user:ana" is known`, "search", "--user", "Ana", "flood")
	says(`nothing has ever named "folder:clams"`, "search", "--user", "ana", "--folder", "clams", "flood")
	picketFails(t, `nothing has ever named "doc:hom"`, "audit", "kept", "--dir", c.Dir, "hom")

	t.Log("no other place becomes a local folder")
	for _, place := range []string{"s3://bucket/monday", "file:///backups", "ana@host:backups", "host:/backups", "~/backups"} {
		for _, args := range [][]string{
			{"backup", "--dir", c.Dir, place}, {"init", "--dir", place}, {"bundle", "--dir", c.Dir, "--admin", "--out", place},
		} {
			said, err := run(args...)
			require.Error(t, err)
			require.Contains(t, said, "takes a local directory")
		}
	}

	t.Log("a backup may have a time in its name, and a new volume to itself")
	volume := filepath.Join(t.TempDir(), "2026-03-01T02:00")
	require.NoError(t, os.MkdirAll(filepath.Join(volume, "lost+found"), 0o700))
	says("Saved", "backup", volume)

	t.Log("a key may end its line")
	key := mustRun(t, "key", "create", "--dir", c.Dir, "--scope", "search", "assistant")
	require.True(t, strings.HasSuffix(key, "\n"))
	require.NoError(t, errorOf(c.Client(client.Config{Key: key}).Search(s.ctx(), everything("ana"))))
	_, err := client.New(client.Config{URLs: []string{"http://127.0.0.1:1"}, Key: key + key})
	require.ErrorContains(t, err, "line break")
}

func TestACommandFailsIfItsOutputIsLost(t *testing.T) {
	c, _ := start(t, smallest)
	unwritable, err := os.Open(rig.Binary(t))
	require.NoError(t, err)
	defer unwritable.Close()
	gone, readerless, err := os.Pipe()
	require.NoError(t, err)
	require.NoError(t, gone.Close())
	defer readerless.Close()
	fails := func(out *os.File, why string, args ...string) {
		var said strings.Builder
		cmd := exec.CommandContext(t.Context(), rig.Binary(t), append(args, "--dir", c.Dir)...)
		cmd.Stdout, cmd.Stderr = out, &said
		require.Error(t, cmd.Run(), "%q", args)
		require.Contains(t, said.String(), why)
	}
	fails(unwritable, "The key is revoked", "key", "create", "--scope", "search", "first")
	fails(readerless, "The key is revoked", "key", "create", "--scope", "search", "second")
	require.NotContains(t, mustRun(t, "key", "list", "--dir", c.Dir), "live")
	for _, nowhere := range []string{">&-", ">/dev/null"} {
		said, err := exec.CommandContext(t.Context(), "sh", "-c", `"$@" `+nowhere, "sh",
			rig.Binary(t), "key", "create", "--dir", c.Dir, "--scope", "search", "third").CombinedOutput()
		require.Error(t, err, nowhere)
		require.Contains(t, string(said), "no key was made")
	}
	require.NotContains(t, mustRun(t, "key", "list", "--dir", c.Dir), "third")
	fails(unwritable, "output is lost", "console")
	fails(unwritable, "output is lost", "grant", "doc:home", "viewer", "user:ana")
}

func TestAClosedTerminalStopsTheNodesCleanly(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "cluster")
	mustRun(t, "init", "--dir", dir, "--base-port", freeBasePort(t), "--shards=1", "--replicas=1", "--store-replicas=1", "--gateways=1")
	// The reader of its output goes too, as tee would.
	whileUp := func(work func()) {
		up := exec.CommandContext(t.Context(), rig.Binary(t), "up", "--dir", dir)
		out, err := up.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, up.Start())
		for lines := bufio.NewScanner(out); !strings.Contains(lines.Text(), "Ctrl-C"); {
			require.True(t, lines.Scan())
		}
		work()
		require.NoError(t, out.Close())
		require.NoError(t, up.Process.Signal(syscall.SIGHUP))
		_ = up.Wait() // it fails for its lost output
		require.True(t, up.ProcessState.Exited(), up.ProcessState)
	}
	whileUp(func() { mustRun(t, "search", "--dir", dir, "--user", "ana", "flood") })
	whileUp(func() { mustRun(t, "audit", "verify", "--strict", "--dir", dir) })
}

func TestARequestInNoProtocolOfTheAPIIsToldWhy(t *testing.T) {
	c, _ := start(t, smallest)
	key, err := c.AdminKey()
	require.NoError(t, err)
	for _, test := range []struct {
		method, contentType string
		status              int
		says                string
	}{
		{http.MethodPost, "application/x-www-form-urlencoded", http.StatusUnsupportedMediaType, "Content-Type"},
		{http.MethodPost, "", http.StatusUnsupportedMediaType, "Content-Type"},
		{http.MethodPost, "application/json; charset=latin1", http.StatusUnsupportedMediaType, "Content-Type"},
		{http.MethodGet, "", http.StatusMethodNotAllowed, "POST"},
		{http.MethodPut, "application/json", http.StatusMethodNotAllowed, "POST"},
		{http.MethodPost, "Application/JSON;charset=UTF-8", http.StatusOK, "snapshot"},
	} {
		url := c.Config.ByRole(cluster.Gateway)[0].URL + "/picket.v1.SearchService/Search"
		req, err := http.NewRequestWithContext(t.Context(), test.method, url, strings.NewReader(`{"user": "ana", "text": "flood"}`))
		require.NoError(t, err)
		req.Header = http.Header{"Authorization": {"Bearer " + key}, "Content-Type": {test.contentType}}
		resp, err := http.DefaultClient.Do(req)
		require.NoError(t, err)
		body, err := io.ReadAll(resp.Body)
		require.NoError(t, err)
		require.NoError(t, resp.Body.Close())
		require.Equal(t, test.status, resp.StatusCode, test)
		require.Contains(t, string(body), test.says, test)
	}
}
