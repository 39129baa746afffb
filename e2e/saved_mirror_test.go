package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/consistency/mirror"
	"larkmoor.example/picket/internal/lab/rig"
)

func mirrorFile(c *rig.Cluster) string {
	node, _ := c.Node("gateway-0")
	return filepath.Join(node.DataDir, mirror.FileName)
}

// savedMirror returns a file that has a new document, and so all earlier writes.
func savedMirror(c *rig.Cluster, s session, id string) (file []byte) {
	s.share("ana", doc(id, "text"))
	rig.Eventually(s.t, "the mirror is saved", func() bool {
		s.permit("doc:" + id + " viewer user:restless")
		s.permit("-doc:" + id + " viewer user:restless")
		file, _ = os.ReadFile(mirrorFile(c))
		return bytes.Contains(file, []byte(id))
	})
	return file
}

// restartOn gives the gateway a file, and returns what it logs until it is ready.
func restartOn(t *testing.T, c *rig.Cluster, file []byte) (log string) {
	c.Kill("gateway-0")
	require.NoError(t, os.WriteFile(mirrorFile(c), file, 0o600))
	earlier := c.Log("gateway-0")
	c.Start("gateway-0")
	c.WaitReady()
	return strings.TrimPrefix(c.Log("gateway-0"), earlier)
}

func TestNoSavedMirrorGivesAWrongAnswer(t *testing.T) {
	c, s := start(t, smallest)
	other := rig.Start(t, smallest)
	theirs := open(t, other)
	theirs.share("ana", doc("revoked", "text"), doc("retracted", "text"))
	foreign := savedMirror(other, theirs, "still-shared")

	s.share("ana", doc("revoked", "text"), doc("retracted", "text"))
	old := savedMirror(c, s, "still-shared")
	s.permit("-doc:revoked viewer user:ana")
	s.retract("retracted")
	s.share("ana", doc("newer", "text"))
	for _, found := range []struct {
		file []byte
		said string
	}{
		{old, "resumed from the saved mirror"},
		{foreign, "another history"},
		{old[:len(old)/2], "damaged"},
		{bytes.Replace(old, []byte("user:ana"), []byte("user:ben"), 1), "damaged"},
		{nil, "damaged"},
	} {
		require.Contains(t, restartOn(t, c, found.file), found.said)
		for id, visible := range map[string]bool{"revoked": false, "retracted": false, "still-shared": true, "newer": true} {
			s.sees("ana", id, visible)
			s.sees("ben", id, false)
		}
	}
}

func TestASavedMirrorBringsNoLostGrantBack(t *testing.T) {
	c, s := start(t, smallest)
	s.share("ana", doc("memo", "text"))
	var lost []byte
	rollBack(c, []string{"permissions-0"}, func() {
		s.permit("doc:memo viewer user:ben")
		lost = savedMirror(c, s, "lost-with-it")
	})
	awaitHeld(t, c, 0)
	picket(t, "release", "--accept-gap", "--dir", c.Dir)
	c.WaitReady()
	for _, user := range each(50, "doc:memo viewer user:u%d") { // the store uses the lost revisions again
		s.permit(user)
	}
	require.Contains(t, restartOn(t, c, lost), "another history")
	s.sees("ana", "memo", true)
	s.sees("ben", "memo", false)
}
