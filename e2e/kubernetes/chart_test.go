//go:build kubernetes

package kubernetes

import (
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

var readyDelay = flag.Int("ready-delay", 5, "the chart's readyDelaySeconds during the upgrade, which must cover -dns-lag and a call to the old address")

func TestAnUpgradeReplacesEachPodInTurn(t *testing.T) {
	unshared(t, func() {
		s := newSite(t)
		s.install()
		s.checkKeys()
		s.upgrade()
	})
}

func TestPodsComeAndGo(t *testing.T) {
	unshared(t, func() {
		s := newSite(t)
		s.install()
		s.drain()
		s.deleteAll()
		s.deleteAll("--force", "--grace-period=0")
		s.connect()
	})
}

func TestTheClusterGrowsAndIsMended(t *testing.T) {
	unshared(t, func() {
		s := newSite(t)
		s.install()
		s.grow()
		s.loseVolume()
		s.loseZone()
	})
}

func (s *site) install() {
	_, err := try(s.picket("bundle", "--format", "values"), "helm", "template", chart, "--namespace", "other", "--set", "image=x", "--values", "-")
	require.ErrorContains(s.t, err, "hosts are in the namespace search")

	s.apply("image=picket:1", "monitoring.enabled=true", "readyDelaySeconds=1")
	for _, p := range s.nodePods(12) {
		require.True(s.t, strings.HasSuffix(p.Metadata.Name, "-"+zoneOf(p)+"-0"), "%s runs on %s", p.Metadata.Name, p.Spec.NodeName)
	}
	require.NoError(s.t, os.WriteFile(s.prod+".jsonl", []byte(`{"id": "memo", "chunks": [{"text": "Flood damage is excluded."}]}`), 0o600))
	s.picket("import", s.prod+".jsonl")
	s.picket("grant", "doc:memo", "viewer", "user:ana")
	s.picket("status", "--wait", "1m")
	require.Contains(s.t, s.picket("search", "--user", "ana", "flood"), "memo")

	var installed, shipped any
	require.NoError(s.t, yaml.Unmarshal([]byte(run(s.t, "", "kubectl", "get", "prometheusrule", "picket", "-o", "jsonpath={.spec}")), &installed))
	require.NoError(s.t, yaml.Unmarshal([]byte(s.read(chart, "../alerts.yml")), &shipped))
	require.Equal(s.t, shipped, installed)
	require.Contains(s.t, s.read(chart, "../Dockerfile"), "USER 65532:65532\nENTRYPOINT [\"/picket\"]", "the pods run otherwise than the image would")
}

// checkKeys looks for each private key of the operator's directory in all the Secrets that each pod mounts.
func (s *site) checkKeys() {
	keys := map[string]string{}
	for _, pattern := range []string{"*.key", "*/*.key", "*.secret"} {
		paths, err := fs.Glob(os.DirFS(s.prod+"/keys"), pattern)
		require.NoError(s.t, err)
		for _, path := range paths {
			keys[path] = s.read(s.prod, "keys", path)
		}
	}
	require.Subset(s.t, keys, []string{"ca.key", "admin.key", "admin/node.key"})
	for _, p := range s.nodePods(12) {
		node := p.Metadata.Labels["picket/node"]
		own := []string{node + "/node.key"}
		if strings.HasPrefix(node, "gateway") {
			own = append(own, node+"/api.key", "gateway.secret")
		}
		var held []byte
		for _, v := range p.Spec.Volumes {
			if v.Secret != nil {
				data, err := s.api.secret(v.Secret.SecretName)
				require.NoError(s.t, err)
				for _, file := range data {
					held = append(held, file...)
				}
			}
		}
		for path, key := range keys {
			require.Equal(s.t, slices.Contains(own, path), strings.Contains(string(held), strings.TrimSpace(key)), "%s in %s", path, node)
		}
	}
}

// No new pod starts until the cluster has granted, revoked and searched without it.
func (s *site) upgrade() {
	before := s.nodePods(12)
	s.underLoad(func(l *load) {
		s.apply("image=picket:2", fmt.Sprint("readyDelaySeconds=", *readyDelay))
		l.awaitRound()
		require.Equal(s.t, before, s.nodePods(12), "helm alone should replace no pod")
		defer s.mayStart.Store(s.mayStart.Swap(new(l.awaitRound)))
		run(s.t, "", filepath.Join(chart, "../replace-pods"), namespace, "picket")
		l.awaitRound()
	})
	for _, p := range s.nodePods(12) {
		require.Equal(s.t, "picket:2", p.Spec.Containers[0].Image)
	}
	s.picket("status", "--wait", "1m")
}

// A zone's machines are drained, and their pods find no other for a while.
func (s *site) drain() {
	s.underLoad(func(l *load) {
		s.withoutPods(4, func() {
			for _, role := range cluster.Roles {
				rig.Eventually(s.t, "the budget allows one eviction", func() bool { return s.api.evict(string(role)+"-a-0") == nil })
				require.ErrorContains(s.t, s.api.evict(string(role)+"-b-0"), "disruption budget")
			}
		}, func() {
			l.awaitRound()
			for _, role := range cluster.Roles {
				require.ErrorContains(s.t, s.api.evict(string(role)+"-c-0"), "disruption budget")
			}
		})
		s.nodePods(12)
	})
}

// The cluster comes back with no command, and with its last revocation.
func (s *site) deleteAll(flags ...string) {
	l := s.dial()
	require.NoError(s.t, l.round())
	s.withoutPods(12, func() {
		run(s.t, "", "kubectl", append([]string{"delete", "pods", "--selector", "picket/node", "--wait=false"}, flags...)...)
	}, func() {})
	s.nodePods(12)
	s.picket("status", "--wait", "1m")
	require.NoError(s.t, l.checkRevoked())
}

// One source can't be reached, so its connector keeps trying. The other's exits with 1, as for a refused login.
func (s *site) connect() {
	key := strings.TrimSpace(s.picket("key", "create", "--scope", "documents,permissions,lift,connect", "connect"))
	run(s.t, "", "kubectl", "create", "secret", "generic", "login", "--from-literal=key="+key, "--from-literal=user=reader", "--from-literal=password=words")
	address := "ldaps://" + bridge + "/DC=corp"
	s.apply("connectors.staff.secret=login", "connectors.staff.args={"+address+"}",
		"connectors.wrong.secret=login", "connectors.wrong.args={--every,0s,"+address+"}")
	awaitAttempts := func(count int) (name string) {
		rig.Eventually(s.t, "a connector has tried its source", func() bool {
			logs, _ := filepath.Glob(s.dir + "/picket-connect-staff-*.log")
			return len(logs) == count && !slices.ContainsFunc(logs, func(log string) bool { return !strings.Contains(s.read(log), bridge+":636") })
		})
		pods, err := s.api.pods("picket/source=staff")
		require.NoError(s.t, err)
		return pods[0].Metadata.Name
	}
	require.NoError(s.t, s.api.evict(awaitAttempts(1)))
	awaitAttempts(2)
	rig.Eventually(s.t, "the other is left off", func() bool {
		return strings.Contains(run(s.t, "", "kubectl", "get", "jobs", "-o", "jsonpath={.items[*].status.conditions[*].reason}"), "PodFailurePolicy")
	})
	pods, err := s.api.pods("picket/source=wrong")
	require.NoError(s.t, err)
	require.Len(s.t, pods, 1)
}

// The command waits for the new node, while the operator applies the chart again. Every running pod's Secret changes.
func (s *site) grow() {
	s.underLoad(func(*load) {
		added := make(chan error, 1)
		go func() {
			_, err := try("", s.binary, "copy", "add", "--dir", s.prod, "--hosts", host("index-a2")+"=a")
			added <- err
		}()
		rig.Eventually(s.t, "the copy is listed", func() bool { return strings.Contains(s.read(s.prod, "cluster.json"), "index-a2") })
		s.apply()
		require.NoError(s.t, <-added)
		var machines []string
		for _, p := range s.nodePods(13) {
			if p.Metadata.Labels["picket/group"] == "shard-0" {
				require.NotContains(s.t, machines, p.Spec.NodeName)
				machines = append(machines, p.Spec.NodeName)
			}
		}
	})
}

// After a rotation a node's new keys are in its volume. It can lose that only because applying has renewed its Secret.
func (s *site) loseVolume() {
	s.underLoad(func(*load) {
		s.picket("rotate", "certificates")
		s.apply()
		s.withoutPods(1, func() {
			run(s.t, "", "kubectl", "delete", "--wait=false", "pvc/data-permissions-b-0", "pod/permissions-b-0")
		}, func() {})
		s.nodePods(13)
		s.picket("status", "--wait", "1m")
	})
}

// Zone c goes silent for good, and its nodes are moved to zone d.
func (s *site) loseZone() {
	s.underLoad(func(l *load) {
		s.lostZone.Store("c")
		for _, node := range []string{"permissions-2", "versions-2", "gateway-2", "index-0-2"} {
			role, _, _ := strings.Cut(node, "-")
			s.picket("move", "--name", node, "--host", host(role+"-d")+"=d")
		}
		l.awaitRound()
		s.apply()
		s.picket("status", "--wait", "1m")
		l.awaitRound()
	})
}
