package status

import (
	"fmt"
	"slices"
	"strings"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/schema/wire"
)

// Answer is what one node said of itself. Status is nil if it didn't answer.
type Answer struct {
	Node   cluster.Node
	Status *wire.NodeStatus
	Err    error
}

// Revisions is a revision of each store.
type Revisions struct {
	Permissions, Versions uint64
}

// State sums up a node.
type State string

// The states, from best to worst.
const (
	Ready    State = "ready"
	Behind   State = "behind"
	NotReady State = "not ready"
	Down     State = "down"
)

// NodeReport is an Answer, judged.
type NodeReport struct {
	Answer
	State State
	// Problem is empty if nothing is wrong.
	Problem string
}

func (n NodeReport) faults() []string { return n.Status.GetFaults() }

func (n NodeReport) warnings() []string { return n.Status.GetWarnings() }

// Report is the state of a cluster.
type Report struct {
	Nodes []NodeReport
	// Spares is set by Checker.CheckSpares.
	Spares []NodeReport
	// Problems has those of whole stores and shards first, then each node's.
	Problems []string
	// Warnings are what ready nodes complain of.
	Warnings []string
}

// Healthy reports whether every node is up and caught up.
func (r Report) Healthy() bool { return len(r.Problems) == 0 }

// StoreRevisions returns the highest revisions that the stores' replicas report,
// and whether all of them are ready.
func StoreRevisions(answers []Answer) (highest Revisions, allReady bool) {
	allReady = true
	for _, answer := range answers {
		switch answer.Node.Role {
		case cluster.Permissions:
			highest.Permissions = max(highest.Permissions, answer.Status.GetPermissions())
		case cluster.Versions:
			highest.Versions = max(highest.Versions, answer.Status.GetVersions())
		default:
			continue
		}
		allReady = allReady && answer.Status.GetReady()
	}
	return highest, allReady
}

// Judge says what is wrong with a cluster whose nodes should have reached goal.
func Judge(answers []Answer, goal Revisions) Report {
	var report Report
	for _, answer := range answers {
		state, problem := judgeNode(answer, goal)
		report.Nodes = append(report.Nodes, NodeReport{Answer: answer, State: state, Problem: problem})
	}
	for _, group := range groups(answers) {
		if problem := judgeGroup(group); problem != "" {
			report.Problems = append(report.Problems, problem)
		}
	}
	report.Problems = append(report.Problems, complaints(report.Nodes, false)...)
	report.Problems = append(report.Problems, byText(report.Nodes, NodeReport.faults)...)
	report.Warnings = complaints(report.Nodes, true)
	report.Warnings = append(report.Warnings, byText(report.Nodes, NodeReport.warnings)...)
	return report
}

// complaints gives the problems of the ready nodes, or of the others.
func complaints(nodes []NodeReport, ready bool) []string {
	return byText(nodes, func(node NodeReport) []string {
		if node.Problem == "" || (node.State == Ready) != ready {
			return nil
		}
		return []string{node.Problem}
	})
}

// byText gives each of the nodes' texts once, after the names of all that have it.
func byText(nodes []NodeReport, texts func(NodeReport) []string) []string {
	var lines []string
	names := map[string][]string{}
	for _, node := range nodes {
		for _, text := range texts(node) {
			if names[text] == nil {
				lines = append(lines, text)
			}
			names[text] = append(names[text], node.Node.Name)
		}
	}
	for i, text := range lines {
		lines[i] = strings.Join(names[text], ", ") + ": " + text
	}
	return lines
}

func judgeNode(answer Answer, goal Revisions) (State, string) {
	node, status := answer.Node, answer.Status
	switch {
	case status == nil && strings.Contains(answer.Err.Error(), transport.UpgradeAdvice):
		return Down, innermostCause(answer.Err)
	case status == nil && strings.Contains(answer.Err.Error(), "certificate"):
		return Down, strings.TrimPrefix(refusal.Message(answer.Err), "can't reach "+node.Name+": ")
	case status == nil:
		return Down, "no answer (" + innermostCause(answer.Err) +
			"); picket node or picket up starts a node that has stopped"
	case !status.GetReady() && status.GetProblem() != "":
		return NotReady, status.GetProblem()
	case !status.GetReady():
		return NotReady, "starting or catching up"
	case node.Role != cluster.Versions && status.GetPermissions() < goal.Permissions:
		return Behind, fmt.Sprintf("at permission revision %d of %d", status.GetPermissions(), goal.Permissions)
	case node.Role != cluster.Permissions && status.GetVersions() < goal.Versions:
		return Behind, fmt.Sprintf("at version revision %d of %d", status.GetVersions(), goal.Versions)
	case status.GetUpgrading() && node.Role == cluster.Versions:
		return Behind, "still upgrading its records of moves, so a restriction may miss a document's old ids"
	case status.GetUpgrading():
		return Behind, "still upgrading its permissions, so a restriction may miss a user's or group's other names"
	case status.GetMissingContent() > 0:
		return Behind, fmt.Sprintf("still lacks the content of %d documents", status.GetMissingContent())
	default:
		return Ready, status.GetProblem()
	}
}

// innermostCause is the same for nodes that are down for one reason.
func innermostCause(err error) string {
	causes := strings.Split(refusal.Message(err), ": ")
	return causes[len(causes)-1]
}

// groups returns each store's replicas, each shard's, and the gateways.
func groups(answers []Answer) [][]Answer {
	var all [][]Answer
	for _, answer := range answers {
		i := slices.IndexFunc(all, func(group []Answer) bool {
			return group[0].Node.Role == answer.Node.Role && group[0].Node.Shard == answer.Node.Shard
		})
		if i < 0 {
			i, all = len(all), append(all, nil)
		}
		all[i] = append(all[i], answer)
	}
	return all
}

func judgeGroup(group []Answer) string {
	ready, hasLeader := 0, false
	for _, answer := range group {
		if answer.Status.GetReady() {
			ready++
		}
		hasLeader = hasLeader || answer.Status.GetLeader()
	}
	node := group[0].Node
	switch {
	case node.Role == cluster.Gateway && ready == 0:
		return "no gateway is ready: clients are refused"
	case node.Role == cluster.Gateway:
		return compareAdminKeys(group)
	case node.Role == cluster.Index && ready == 0:
		return fmt.Sprintf("shard %d has no ready replica: searches may be partial", node.Shard)
	case node.Role == cluster.Index:
		return compareDigests(group)
	case 2*ready <= len(group):
		return fmt.Sprintf("the %s store has no majority (%d of %d ready): its writes and all searches are refused",
			node.Role, ready, len(group))
	case !hasLeader:
		return fmt.Sprintf("the %s store has no leader: its writes wait for an election", node.Role)
	default:
		return ""
	}
}

// compareDigests finds replicas that look healthy and yet differ.
func compareDigests(replicas []Answer) string {
	first := map[Revisions]Answer{}
	for _, replica := range replicas {
		status := replica.Status
		if !status.GetReady() || status.GetMissingContent() > 0 {
			continue
		}
		at := Revisions{status.GetPermissions(), status.GetVersions()}
		other, seen := first[at]
		if !seen {
			first[at] = replica
		} else if other.Status.GetDigest() != status.GetDigest() {
			return fmt.Sprintf("%s and %s differ at the same revisions: stop the odd one out, remove its data directory and start it again",
				other.Node.Name, replica.Node.Name)
		}
	}
	return ""
}
