//go:build kubernetes

package kubernetes

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

const chart = "../../packaging/chart"

// A site is a Kubernetes cluster, and the directory of an operator who follows docs/kubernetes.md.
type site struct {
	*kubelet
	prod string
}

func host(set string) string { return set + "-0.picket." + namespace + ".svc.cluster.local" }

func newSite(t *testing.T) *site {
	startNetwork(t)
	api := startControlPlane(t)
	run(t, fixtures(), "kubectl", "create", "--filename", "-")
	s := &site{kubelet: startKubelet(t, api, serveDNS(t, api)), prod: filepath.Join(t.TempDir(), "prod")}
	var hosts strings.Builder
	for _, zone := range []string{"a", "b", "c"} {
		for _, role := range cluster.Roles {
			fmt.Fprintln(&hosts, role, host(string(role)+"-"+zone), zone)
		}
	}
	run(t, hosts.String(), s.binary, "init", "--dir", s.prod, "--hosts", "/dev/stdin")
	return s
}

// fixtures returns what a platform has before the chart comes: a namespace with the strictest policy for pods, four
// zones of two machines, volumes, and the Prometheus operator's kinds, here without their schemas.
func fixtures() string {
	items := []string{fmt.Sprintf(`{apiVersion: v1, kind: Namespace,
		metadata: {name: %s, labels: {pod-security.kubernetes.io/enforce: restricted}}}`, namespace)}
	for i := range 8 {
		items = append(items, fmt.Sprintf(`{apiVersion: v1, kind: Node,
			metadata: {name: %[1]c-%[2]d, labels: {kubernetes.io/hostname: %[1]c-%[2]d, topology.kubernetes.io/zone: %[1]c}},
			status: {allocatable: {cpu: 32, memory: 128Gi, pods: 20}}}`, 'a'+i/2, i%2))
	}
	for i, mode := range append(slices.Repeat([]string{"ReadWriteOnce"}, 18), "ReadWriteOncePod", "ReadWriteOncePod") {
		items = append(items, fmt.Sprintf(`{apiVersion: v1, kind: PersistentVolume, metadata: {name: volume-%d},
			spec: {capacity: {storage: 1Ti}, accessModes: [%s], hostPath: {path: /unused}}}`, i, mode))
	}
	for _, kind := range []string{"ServiceMonitor", "PrometheusRule"} {
		items = append(items, fmt.Sprintf(`{apiVersion: apiextensions.k8s.io/v1, kind: CustomResourceDefinition,
			metadata: {name: %[1]ss.monitoring.coreos.com},
			spec: {group: monitoring.coreos.com, scope: Namespaced, names: {plural: %[1]ss, kind: %[2]s}, versions: [{name: v1,
			served: true, storage: true, schema: {openAPIV3Schema: {type: object, x-kubernetes-preserve-unknown-fields: true}}}]}}`,
			strings.ToLower(kind), kind))
	}
	return "---\n" + strings.ReplaceAll(strings.Join(items, "\n---\n"), "\t", " ")
}

func (s *site) picket(command ...string) string {
	s.t.Helper()
	return run(s.t, "", s.binary, append(command, "--dir", s.prod)...)
}

// apply installs or upgrades the chart. Settings stay for later calls.
func (s *site) apply(settings ...string) {
	s.t.Helper()
	run(s.t, s.picket("bundle", "--format", "secret"), "kubectl", "apply", "--server-side", "--filename", "-")
	args := []string{"upgrade", "--install", "--reset-then-reuse-values", "picket", chart, "--namespace", namespace, "--values", "-"}
	for _, setting := range settings {
		args = append(args, "--set", setting)
	}
	run(s.t, s.picket("bundle", "--format", "values"), "helm", args...)
}

// nodePods returns the pods of the nodes, once there are so many, and all are ready.
func (s *site) nodePods(count int) (pods []pod) {
	s.t.Helper()
	rig.Eventually(s.t, "all pods are ready", func() bool {
		var err error
		pods, err = s.api.pods("picket/node")
		require.NoError(s.t, err)
		return len(pods) == count && !slices.ContainsFunc(pods, func(p pod) bool { return !p.isReady() })
	})
	return pods
}

// withoutPods ends some pods, and lets no successor start until so many are waiting and meanwhile has returned.
func (s *site) withoutPods(count int64, end, meanwhile func()) {
	var waiting atomic.Int64
	released := make(chan struct{})
	defer close(released)
	defer s.mayStart.Store(s.mayStart.Swap(new(func() {
		waiting.Add(1)
		<-released
	})))
	end()
	rig.Eventually(s.t, "the pods have ended", func() bool { return waiting.Load() == count })
	meanwhile()
}

func (s *site) read(names ...string) string {
	s.t.Helper()
	text, err := os.ReadFile(filepath.Join(names...))
	require.NoError(s.t, err)
	return string(text)
}
