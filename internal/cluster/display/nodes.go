package display

import (
	"fmt"
	"io"
	"slices"

	"larkmoor.example/picket/internal/cluster"
)

type nodeIdentity struct {
	Name string       `json:"name"`
	Role cluster.Role `json:"role"`
	// Shard is present, even when 0, for index nodes alone.
	Shard       *int   `json:"shard,omitempty"`
	Copy        bool   `json:"copy,omitempty"`
	URL         string `json:"url,omitempty"`
	Addr        string `json:"addr"`
	MetricsAddr string `json:"metrics_addr,omitempty"`
	DataDir     string `json:"data_dir"`
	Holder      string `json:"holder,omitempty"`
}

func identity(node cluster.Node) nodeIdentity {
	id := nodeIdentity{
		Name: node.Name, Role: node.Role, Copy: node.Copy, Holder: node.Holder,
		URL: node.URL, Addr: node.Addr, MetricsAddr: node.MetricsAddr, DataDir: node.DataDir,
	}
	if node.Role == cluster.Index {
		id.Shard = &node.Shard
	}
	return id
}

// Nodes prints where a cluster's nodes listen.
func Nodes(out io.Writer, config *cluster.Config) error {
	rows := [][]string{{"NODE", "ADDRESS", "METRICS", "API"}}
	for _, node := range config.Processes() {
		rows = append(rows, []string{node.Name, node.Addr, node.MetricsAddr, node.URL})
	}
	return table(out, rows)
}

// Shape describes a cluster's index in a few words.
func Shape(config *cluster.Config) string {
	var voters, copies []int
	for _, shard := range config.Shards() {
		voting := len(config.Voters(shard))
		voters, copies = append(voters, voting), append(copies, len(config.Shard(shard))-voting)
	}
	return fmt.Sprintf("%s of %s and %s", countOf([]int{len(voters)}, "shard", "shards"),
		countOf(voters, "voter", "voters"), countOf(copies, "serving copy", "serving copies"))
}

// countOf gives the range of some counts, with their noun.
func countOf(counts []int, one, many string) string {
	switch least, most := slices.Min(counts), slices.Max(counts); {
	case least != most:
		return fmt.Sprintf("%d to %d %s", least, most, many)
	case most == 1:
		return "1 " + one
	default:
		return fmt.Sprintf("%d %s", most, many)
	}
}

// NodesJSON prints all that a program needs to run and call a new cluster, its
// admin key included.
func NodesJSON(out io.Writer, config *cluster.Config) error {
	key, err := config.AdminKey()
	if err != nil {
		return err
	}
	var nodes []nodeIdentity
	for _, node := range config.Nodes {
		nodes = append(nodes, identity(node))
	}
	return JSON(out, struct {
		AdminKey string         `json:"admin_key"`
		CAFile   string         `json:"ca_file,omitempty"`
		Nodes    []nodeIdentity `json:"nodes"`
	}{key, config.CAFile(), nodes})
}
