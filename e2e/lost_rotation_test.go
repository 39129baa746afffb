package e2e

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/wire"
)

// rollBack puts some only replicas on copies of their disks from before some writes.
func rollBack(c *rig.Cluster, replicas []string, writes func()) {
	c.Stop(replicas...)
	var restores []func()
	for _, name := range replicas {
		restores = append(restores, c.CopyDisk(name))
	}
	c.Start(replicas...)
	c.WaitReady()
	writes()
	c.Kill(replicas...)
	for _, restore := range restores {
		restore()
	}
	c.Start(replicas...)
}

func TestAReplacedAdminKeyStaysReplacedWhenStoresGoBack(t *testing.T) {
	t.Parallel()
	for name, wentBack := range map[string][]string{
		"one store": {"permissions-0"}, "both stores": {"permissions-0", "versions-0"},
	} {
		t.Run(name, func(t *testing.T) {
			c, s := start(t, onOwnHosts)
			saved := s.share("ana", doc("d", "text"))[0]
			old := adminKeyOf(t, c.Dir)
			rollBack(c, wentBack, func() {
				picket(t, "rotate", "admin-key", "--dir", c.Dir)
				open(t, c, 0).sees("ana", "d", true, open(t, c, 0).share("ana", doc("d", "newer"))...)
			})
			awaitHeld(t, c, 0)
			restartWithoutVersions := func() {
				c.Kill("versions-0", "gateway-0")
				require.NoError(t, os.RemoveAll(filepath.Join(c.Dir, "data", "gateway-0", credential.AdminKeysFile))) // so only the stores can tell
				c.Start("gateway-0")                                                                                  // its file has the old key
				rig.Eventually(t, "the gateway answers", func() bool { return c.Status("gateway-0") != nil })
			}

			t.Log("the store that is held can't vouch for the old key")
			restartWithoutVersions()
			rig.Eventually(t, "the gateway asks the stores", func() bool {
				_, err := onceWith(c, 0, old).WritePermissions(s.ctx(), changes("doc:d viewer user:eve"))
				refused(t, err, connect.CodeUnavailable)
				return client.Reason(err) == "NO_MAJORITY"
			})
			refused(t, errorOf(onceWith(c, 0, old).DecodeToken(s.ctx(), &pb.DecodeTokenRequest{Token: saved})),
				connect.CodeUnavailable)
			c.Start("versions-0")

			t.Log("after the release it knows the new one")
			picket(t, "release", "--accept-gap", "--dir", c.Dir)
			restartWithoutVersions()
			patient := c.Client(client.Config{URLs: []string{c.URL(0)}, Key: old, RetryFor: rig.Patience})
			refused(t, errorOf(patient.DecodeToken(s.ctx(), &pb.DecodeTokenRequest{Token: saved})),
				connect.CodeUnauthenticated, "replaced")
			open(t, c, 0).permit("-doc:d viewer user:ana")
		})
	}
}

func TestAGatewayThatMissedASecretTakesItFromTheDeposit(t *testing.T) {
	c, s := start(t, onOwnHosts)
	s.share("ana", doc("kept", "wind"))
	c.Stop("gateway-1")
	picket(t, "rotate", "secret", "--dir", c.Dir)
	config, err := cluster.Load(c.Dir)
	require.NoError(t, err)
	secrets, err := config.GatewaySecrets()
	require.NoError(t, err)
	rig.Eventually(t, "the secret is deposited", func() bool {
		deposit, err := cluster.Deposit{DataDir: c.ByRole(cluster.Permissions)[0].DataDir}.Read()
		return err == nil && len(deposit.Secrets) == len(secrets)
	})
	c.Kill("gateway-0")
	c.Start("gateway-1")
	require.NotNil(t, open(t, c, 1).get("ana", "kept"))
}

func TestAGatewayThatMissedASecretTakesRestrictions(t *testing.T) {
	c, s := start(t, onOwnHosts)
	s.share("ana", doc("revoked", "flood"), doc("retracted", "hail"), doc("kept", "wind"))
	for _, replica := range c.ByRole(cluster.Permissions) {
		deposit := filepath.Join(replica.DataDir, "gateway-keys-1")
		rig.Eventually(t, "no secret can be deposited", func() bool { return os.RemoveAll(deposit) == nil && os.Mkdir(deposit, 0o700) == nil })
	}
	c.Stop("gateway-1")
	picket(t, "rotate", "secret", "--dir", c.Dir)
	c.Kill("gateway-0")
	c.Start("gateway-1")
	awaitComplaint(t, c, "gateway-1", "missed a rotation")

	behind := open(t, c, 1)
	tokens := []string{behind.permit("-doc:revoked viewer user:ana"), behind.retract("retracted")}
	refused(t, errorOf(once(c, 1).PutDocuments(s.ctx(), docs(doc("new", "fire")))), connect.CodeUnavailable, "missed")
	c.Start("gateway-0")
	c.WaitReady()
	require.Equal(t, []string{"wind"}, open(t, c, 0).texts("ana", tokens...))
}

func TestAGatewayThatNeverSawALostRotationLearnsItFromAnother(t *testing.T) {
	c, s := start(t, onOwnHosts)
	old := adminKeyOf(t, c.Dir)
	rollBack(c, []string{"permissions-0", "versions-0"}, func() {
		picket(t, "rotate", "admin-key", "--dir", c.Dir)
		open(t, c, 0).sees("ana", "d", true, open(t, c, 0).share("ana", doc("d", "text"))...)
		c.Kill("gateway-1")
		c.Wipe("gateway-1")
	})
	c.Start("gateway-1") // its bundle has the old key
	awaitHeld(t, c, 0)
	patient := c.Client(client.Config{URLs: []string{c.URL(1)}, Key: old, RetryFor: rig.Patience})
	refused(t, errorOf(patient.WritePermissions(s.ctx(), changes("doc:d viewer user:eve"))), connect.CodeUnauthenticated, "replaced")

	c.Kill("gateway-0")
	open(t, c, 1).permit("doc:d viewer user:bo")
}

func TestNoAdminKeyWorksWhileOnlyADeadGatewayMayKnowOfItsEnd(t *testing.T) {
	c, s := start(t, onOwnHosts)
	s.share("ana", doc("d", "text"))
	old := adminKeyOf(t, c.Dir)
	rollBack(c, []string{"permissions-0", "versions-0"}, func() {
		picket(t, "rotate", "admin-key", "--dir", c.Dir)
		open(t, c, 0).sees("ana", "d", true, open(t, c, 0).share("ana", doc("d", "newer"))...)
		c.Kill("gateway-0", "gateway-1")
		c.Wipe("gateway-1")
	})
	c.Start("gateway-1") // its bundle has the old key
	grant := func() error {
		return errorOf(onceWith(c, 1, old).WritePermissions(s.ctx(), changes("doc:d viewer user:eve")))
	}
	rig.Eventually(t, "the gateway names the one that it waits for", func() bool {
		err := grant()
		require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err), "%v", err)
		return strings.Contains(err.Error(), "only gateway-0 may know")
	})

	t.Log("no command keeps a key, since it may be the one that was ended")
	for _, option := range []string{"--keep-old", "--end-old"} {
		picketFails(t, "both stores have lost writes", "rotate", "admin-key", option, "--dir", c.Dir)
	}

	t.Log("a rotation lets the operator repeat revocations without it")
	picket(t, "rotate", "admin-key", "--dir", c.Dir)
	open(t, c, 1).permit("-doc:d viewer user:ana")
	refused(t, grant(), connect.CodeUnauthenticated, "replaced")
}

func TestAReleaseEndsAnOldAdminKeyWhoseEndMayBeLost(t *testing.T) {
	c, s := start(t, onOwnHosts)
	old := adminKeyOf(t, c.Dir)
	picket(t, "rotate", "admin-key", "--keep-old", "--dir", c.Dir)
	gateways := []string{"gateway-0", "gateway-1"}
	rollBack(c, []string{"permissions-0", "versions-0"}, func() {
		picket(t, "rotate", "admin-key", "--end-old", "--dir", c.Dir)
		open(t, c, 0).sees("ana", "d", true, open(t, c, 0).share("ana", doc("d", "text"))...)
		c.Stop(gateways...)
		for _, name := range gateways {
			require.NoError(t, os.RemoveAll(filepath.Join(c.Dir, "data", name, credential.AdminKeysFile)))
			require.NoError(t, os.RemoveAll(filepath.Join(c.Dir, "data", name, "mirror")))
		}
	})
	c.Start(gateways...)
	awaitHeld(t, c, 0)
	picket(t, "release", "--accept-gap", "--dir", c.Dir)
	open(t, c, 0).permit("doc:d viewer user:bo")
	refused(t, errorOf(onceWith(c, 0, old).WritePermissions(s.ctx(), changes("doc:d viewer user:eve"))), connect.CodeUnauthenticated, "replaced")
}

func TestADrainedGatewayTellsOfALostRotation(t *testing.T) {
	c, s := start(t, onOwnHosts)
	old := adminKeyOf(t, c.Dir)
	rollBack(c, []string{"permissions-0", "versions-0"}, func() {
		picket(t, "rotate", "admin-key", "--dir", c.Dir)
		open(t, c, 0).sees("ana", "d", true, open(t, c, 0).share("ana", doc("d", "text"))...)
		c.Kill("gateway-1")
		c.Wipe("gateway-1")
	})
	awaitHeld(t, c, 0)
	session, err := operator.Open(t.Context(), c.Dir, io.Discard)
	require.NoError(t, err)
	defer session.Close()
	require.NoError(t, session.Peer("gateway-0").Call(t.Context(), wire.MethodDrain, &wire.Empty{}, &wire.Empty{}))
	c.Start("gateway-1") // its bundle has the old key
	patient := c.Client(client.Config{URLs: []string{c.URL(1)}, Key: old, RetryFor: rig.Patience})
	refused(t, errorOf(patient.WritePermissions(s.ctx(), changes("doc:d viewer user:eve"))), connect.CodeUnauthenticated, "replaced")
}

func TestARestoreIntoOldBundlesRevivesNoAdminKey(t *testing.T) {
	c, s := start(t, onOwnHosts)
	old, backup := adminKeyOf(t, c.Dir), filepath.Join(t.TempDir(), "backup")
	picket(t, "rotate", "admin-key", "--dir", c.Dir)
	picket(t, "backup", "--dir", c.Dir, backup)
	c.Kill(c.All()...)
	c.Wipe(c.All()...)
	c.Start(c.All()...)
	c.WaitReady()

	picketFails(t, "rotate admin-key", "restore", "--dir", c.Dir, backup)
	picket(t, "rotate", "admin-key", "--dir", c.Dir)
	picket(t, "restore", "--dir", c.Dir, backup)
	patient := c.Client(client.Config{Key: old, URLs: []string{c.URL(0)}, RetryFor: rig.Patience})
	refused(t, errorOf(patient.WritePermissions(s.ctx(), changes("doc:d viewer user:eve"))), connect.CodeUnauthenticated, "replaced")
}
