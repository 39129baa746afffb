package e2e

import (
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestARestoreThatIsKilledAsItTakesLaterEntriesIsRunAgain(t *testing.T) {
	t.Parallel()
	a := newArchive(t)
	old, before := startSite(t, smallClusterWith(cluster.Embedding{}))
	mustRun(t, a.start(old)...)
	c, s := startSite(t, smallClusterWith(cluster.Embedding{}))
	mustRun(t, a.restore(c)...)
	before.share("ana", doc("d", "put after the first run"))
	awaitArchive(t, old)
	old.Kill(old.All()...)

	admin, err := operator.Open(t.Context(), c.Dir, io.Discard)
	require.NoError(t, err)
	defer admin.Close()
	c.Pause(c.Role(cluster.Index)...)
	restore := exec.CommandContext(t.Context(), rig.Binary(t), a.restore(c)...)
	require.NoError(t, restore.Start())
	rig.Eventually(t, "the second run has closed the gates", func() bool {
		found, err := admin.Read(t.Context(), token.Versions, &wire.GetRequest{Keys: [][]byte{keys.RestoringKey}})
		return err == nil && len(found.Values[string(keys.RestoringKey)]) > 0
	})
	require.NoError(t, restore.Process.Kill())
	require.ErrorContains(t, restore.Wait(), "killed")
	c.Resume(c.Role(cluster.Index)...)

	mustRun(t, a.restore(c)...)
	s.permit("doc:d viewer user:bo")
	serveAgain(t, c)
	require.Equal(t, []string{"put after the first run"}, s.texts("bo"))
}

func TestAnArchiveThatHasLostItsLogRestoresItsSnapshot(t *testing.T) {
	t.Parallel()
	a := newArchive(t)
	old, s := startSite(t, smallClusterWith(cluster.Embedding{}))
	s.share("ana", doc("d", "in the snapshot"))
	mustRun(t, a.start(old)...)
	old.Kill(old.All()...)
	require.NoError(t, os.RemoveAll(filepath.Join(a.dir, "log")))

	c, s := startSite(t, smallClusterWith(cluster.Embedding{}))
	_, err := rig.Run(t, a.restore(c)...)
	require.ErrorContains(t, err, "can't be followed past")
	advice := regexp.MustCompile(`--to \S+ --drop-later-restrictions`).FindString(err.Error())
	mustRun(t, a.restore(c, strings.Fields(advice)...)...)
	_, err = rig.Run(t, "release", "--dir", c.Dir)
	require.Error(t, err)
	serveUnfenced(t, c)
	require.Equal(t, []string{"in the snapshot"}, s.texts("ana"))
}

func TestTheFirstTimeThatVerifyNamesCanBeRestored(t *testing.T) {
	t.Parallel()
	a := newArchive(t)
	old, s := startSite(t, smallClusterWith(cluster.Embedding{}))
	s.share("ana", doc("d", "from the first cluster"))
	mustRun(t, a.start(old)...)
	old.Kill(old.All()...)
	next, _ := startSite(t, smallClusterWith(cluster.Embedding{}))
	mustRun(t, a.restore(next)...)
	serveAgain(t, next)
	mustRun(t, a.start(next)...)
	awaitArchive(t, next)
	next.Kill(next.All()...)

	since := regexp.MustCompile(`from (\S+)`).FindStringSubmatch(mustRun(t, "archive", "verify", a.url, "--key-file", a.key))[1]
	c, s := startSite(t, smallClusterWith(cluster.Embedding{}))
	mustRun(t, a.restore(c, "--to", since)...)
	serveUnfenced(t, c)
	require.Equal(t, []string{"from the first cluster"}, s.texts("ana"))
}

func TestAReceiptNamesEachPlaceOfAnArchive(t *testing.T) {
	t.Parallel()
	first, second := newArchive(t), newArchive(t)
	second.key = first.key
	c, s := startSite(t, smallClusterWith(cluster.Embedding{}))
	s.share("ana", doc("subject", "Ana Ruiz has asthma."))
	mustRun(t, first.start(c)...)
	mustRun(t, "archive", "stop", "--dir", c.Dir)
	c.Kill(c.Role(cluster.Gateway)...) // so that no file comes or goes during the copy
	require.NoError(t, os.CopyFS(second.dir, os.DirFS(first.dir)))
	c.Start(c.Role(cluster.Gateway)...)
	c.WaitReady()
	mustRun(t, second.start(c)...)
	receipt := mustRun(t, "purge", "--dir", c.Dir, "subject")
	require.Contains(t, receipt, first.url)
	require.Contains(t, receipt, second.url)
}

func TestAnOperatorsSettingsCostARestoredClusterNoLaterWrite(t *testing.T) {
	t.Parallel()
	a := newArchive(t)
	old, before := startSite(t, smallClusterWith(cluster.Embedding{}))
	mustRun(t, a.start(old)...)
	c, _ := startSite(t, smallClusterWith(cluster.Embedding{}))
	mustRun(t, a.restore(c)...)
	for _, command := range []string{"settings --history-keep 8760h", "settings --slow-search 1s", "rotate secret", "rotate admin-key", "reset-clock"} {
		mustRun(t, append(strings.Fields(command), "--dir", c.Dir)...)
	}
	before.share("ana", doc("d", "put after the restore"))
	mustRun(t, "archive", "hand-over", "--dir", old.Dir)
	mustRun(t, "release", "--dir", c.Dir)
	c.WaitReady()
	require.Equal(t, []string{"put after the restore"}, open(t, c).texts("ana"))
}

func TestADirectorysRecordThatOnlyTheOldClusterChangesIsNoConflict(t *testing.T) {
	t.Parallel()
	a := newArchive(t)
	old, s := startSite(t, smallClusterWith(cluster.Embedding{}))
	key := strings.TrimSpace(picket(t, "key", "create", "--dir", old.Dir, "--scope", "permissions,lift", "directory"))
	directory := provisioner{s, old.URL(0) + "/scim/v2", key}
	user := "/Users/" + directory.call(http.StatusCreated, "POST", "/Users", `{"userName": "ana"}`).ID
	mustRun(t, a.start(old)...)
	then := time.Now().Format(time.RFC3339Nano)
	awaitArchive(t, old)
	directory.call(http.StatusOK, "PUT", user, `{"userName": "ana", "displayName": "Ana"}`)
	awaitArchive(t, old)
	c, s := startSite(t, smallClusterWith(cluster.Embedding{}))
	mustRun(t, a.restore(c, "--to", then)...)
	directory.call(http.StatusOK, "PUT", user, `{"userName": "anna"}`)
	mustRun(t, "archive", "hand-over", "--dir", old.Dir)
	mustRun(t, "release", "--dir", c.Dir)
	c.WaitReady()
	require.Equal(t, "anna", provisioner{s, c.URL(0) + "/scim/v2", key}.call(http.StatusOK, "GET", user, "").UserName)
}

func TestAReleaseWritesOverNoListThatItCannotRead(t *testing.T) {
	t.Parallel()
	a := newArchive(t)
	old, before := startSite(t, smallClusterWith(cluster.Embedding{}))
	before.share("ana", doc("memo", "Quill has been ill."))
	mustRun(t, a.start(old)...)
	c, s := startSite(t, smallClusterWith(cluster.Embedding{}))
	mustRun(t, a.restore(c)...)
	s.put(doc("memo", "A text that was put here."))
	mustRun(t, "purge", "--dir", old.Dir, "memo")
	awaitArchive(t, old)
	release := []string{"release", "--accept-gap", "--no-fence", "--dir", c.Dir}
	picketFails(t, "would undo a write here", release...)
	before.permit("-doc:memo viewer user:ana")
	awaitArchive(t, old)

	list := filepath.Join(c.Dir, "missing-restrictions.jsonl")
	sound, err := os.ReadFile(list)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(list, sound[:len(sound)-20], 0o600))
	picketFails(t, "can't be read", release...)
	require.NoError(t, os.Remove(list))
	picketFails(t, "can't be read", release...)
	require.NoError(t, os.WriteFile(list, sound, 0o600))
	picketFails(t, "would undo a write here", release...)
}

func TestAStandbyWhoseArchiveHasLostItsLogIsReleasedOnlyWithoutAFence(t *testing.T) {
	t.Parallel()
	a := newArchive(t)
	require.True(t, t.Run("the old cluster", func(t *testing.T) {
		old, before := startSite(t, smallClusterWith(cluster.Embedding{}))
		before.share("ana", doc("memo", "Quill has been ill."))
		mustRun(t, a.start(old)...)
		awaitArchive(t, old)
	}))
	c, s := startSite(t, smallClusterWith(cluster.Embedding{}))
	mustRun(t, a.restore(c, "--standby")...)
	require.NoError(t, os.RemoveAll(filepath.Join(a.dir, "log")))
	picketFails(t, "has lost its whole log", "release", "--accept-gap", "--dir", c.Dir)
	mustRun(t, "release", "--accept-gap", "--no-fence", "--dir", c.Dir)
	c.WaitReady()
	require.Equal(t, []string{"Quill has been ill."}, s.texts("ana", s.allWrites()))
}
