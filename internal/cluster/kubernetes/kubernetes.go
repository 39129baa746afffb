// Package kubernetes derives from a cluster's configuration all that the chart in packaging/chart needs.
//
// Each node has a StatefulSet of one pod, since the pods of one set would all mount the same Secrets. A node's host
// is its pod's DNS name, so it names the StatefulSet, the headless service and the namespace.
package kubernetes

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"larkmoor.example/picket/internal/cluster"
)

// podHost leaves room in a label for what Kubernetes and the chart append to the names.
var podHost = regexp.MustCompile(`^([a-z](?:[a-z0-9-]{0,50}[a-z0-9])?)-0\.([a-z](?:[a-z0-9-]{0,28}[a-z0-9])?)\.([a-z0-9-]{1,63})\.svc(?:\.[a-z0-9.-]+)?$`)

// A Layout is the value "cluster" of the chart. It has nothing secret.
type Layout struct {
	Namespace string `json:"namespace"`
	Service   string `json:"service"`
	// CA has the certificates that connectors trust.
	CA   string `json:"ca"`
	Pods []Pod  `json:"pods"`
}

// A Pod runs one node.
type Pod struct {
	// Set names the StatefulSet.
	Set  string       `json:"set"`
	Node string       `json:"node"`
	Role cluster.Role `json:"role"`
	// Group is shared by the nodes that stand in for each other, which get one disruption budget.
	Group string            `json:"group"`
	Zone  string            `json:"zone"`
	URL   string            `json:"url,omitempty"`
	Ports map[string]string `json:"ports"`
	// Items give the Secret's keys their paths, since a key can't have a slash.
	Secret string `json:"secret"`
	Items  []Item `json:"items"`

	data map[string][]byte
}

// An Item is a file of a Secret's volume.
type Item struct {
	Key  string `json:"key"`
	Path string `json:"path"`
}

// Values returns the chart's values, to be encoded as JSON.
func Values(config *cluster.Config) (map[string]Layout, error) {
	layout, err := layOut(config)
	return map[string]Layout{"cluster": layout}, err
}

// Secrets returns a List with each pod's bundle, to be encoded as JSON.
func Secrets(config *cluster.Config) (map[string]any, error) {
	layout, err := layOut(config)
	if err != nil {
		return nil, err
	}
	labels := map[string]string{"app.kubernetes.io/name": "picket", "app.kubernetes.io/instance": layout.Service}
	var secrets []any
	for _, pod := range layout.Pods {
		secrets = append(secrets, map[string]any{
			"apiVersion": "v1", "kind": "Secret", "data": pod.data,
			"metadata": map[string]any{"name": pod.Secret, "namespace": layout.Namespace, "labels": labels},
		})
	}
	return map[string]any{"apiVersion": "v1", "kind": "List", "items": secrets}, nil
}

func layOut(config *cluster.Config) (Layout, error) {
	if len(config.Spares) > 0 {
		return Layout{}, errors.New("a cluster on Kubernetes has no spares, since one would take the place of a pod that is " +
			"only being rescheduled: drop them with picket spare remove, or from the hosts file of a new cluster")
	}
	ca, err := config.Authorities()
	if err != nil {
		return Layout{}, err
	}
	layout := Layout{CA: string(ca)}
	for _, node := range config.Nodes {
		if err := layout.add(config, node); err != nil {
			return Layout{}, fmt.Errorf("%s: %w", node.Name, err)
		}
	}
	return layout, nil
}

func (l *Layout) add(config *cluster.Config, node cluster.Node) error {
	names := podHost.FindStringSubmatch(node.Host())
	if names == nil {
		return fmt.Errorf("its host %q must be a pod's name, NAME-0.SERVICE.NAMESPACE.svc, in lower case, "+
			"with up to 52 characters in NAME and 30 in SERVICE", node.Host())
	}
	set, service, namespace := names[1], names[2], names[3]
	if len(l.Pods) == 0 {
		l.Service, l.Namespace = service, namespace
	}
	if service != l.Service || namespace != l.Namespace {
		return fmt.Errorf("its host %q must have the service and namespace of the others, %s.%s", node.Host(), l.Service, l.Namespace)
	}
	if at := slices.IndexFunc(l.Pods, func(other Pod) bool { return other.Set == set }); at >= 0 {
		return fmt.Errorf("the pod %s-0 runs %s already: give each node a host of its own", set, l.Pods[at].Node)
	}
	files, err := config.BundleFiles(node)
	if err != nil {
		return err
	}
	pod := Pod{
		Set: set, Node: node.ProcessName(), Role: node.Role, Group: string(node.Role), Zone: config.Zones[node.Host()], URL: node.URL,
		Ports: portsOf(node), Secret: set + "-bundle", data: map[string][]byte{},
	}
	if node.Role == cluster.Index {
		pod.Group = fmt.Sprint("shard-", node.Shard)
	}
	for _, path := range slices.Sorted(maps.Keys(files)) {
		key := strings.ReplaceAll(path, "/", "_")
		pod.Items = append(pod.Items, Item{Key: key, Path: path})
		pod.data[key] = files[path]
	}
	l.Pods = append(l.Pods, pod)
	return nil
}

func portsOf(node cluster.Node) map[string]string {
	addresses := map[string]string{"nodes": node.Addr, "metrics": node.MetricsAddr}
	if api, err := url.Parse(node.URL); err == nil {
		addresses["api"] = api.Host
	}
	ports := map[string]string{}
	for name, address := range addresses {
		if _, port, err := net.SplitHostPort(address); err == nil {
			ports[name] = port
		}
	}
	return ports
}
