package status

import (
	"fmt"
	"slices"

	"larkmoor.example/picket/internal/cluster"
)

// CheckHosts names the remedy for each host on which nothing answers, while a store's replica elsewhere is kept waiting.
func CheckHosts(c *cluster.Config, report *Report) {
	isWaiting := func(n NodeReport) bool {
		return n.State == NotReady && (n.Node.Role == cluster.Permissions || n.Node.Role == cluster.Versions)
	}
	if !slices.ContainsFunc(report.Nodes, isWaiting) {
		return
	}
	var problems []string
	for _, n := range report.Nodes {
		host := n.Node.Host()
		processes := c.OnHost(host)
		answers := func(other NodeReport) bool { return other.State != Down && slices.Contains(processes, other.Node) }
		if slices.Index(processes, n.Node) == 0 && !slices.ContainsFunc(slices.Concat(report.Nodes, report.Spares), answers) {
			problems = append(problems, fmt.Sprintf("nothing answers on %s: start it, or if it is gone for good, run picket lost %[1]s", host))
		}
	}
	report.Problems = append(problems, report.Problems...)
}
