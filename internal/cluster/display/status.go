package display

import (
	"fmt"
	"io"
	"time"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/status"
)

// Status prints a cluster's nodes as a table, and then what is wrong.
func Status(out io.Writer, report status.Report) error {
	rows := [][]string{{"NODE", "ADDRESS", "STATE", "PERMISSIONS", "VERSIONS", "DETAIL"}}
	for _, node := range report.Nodes {
		permissions, versions := "-", "-"
		if node.Status != nil && node.Node.Role != cluster.Versions {
			permissions = fmt.Sprint(node.Status.GetPermissions())
		}
		if node.Status != nil && node.Node.Role != cluster.Permissions {
			versions = fmt.Sprint(node.Status.GetVersions())
		}
		address := node.Node.Addr
		if node.Node.Holder != "" {
			address += " (" + node.Node.Holder + ")"
		}
		rows = append(rows, []string{node.Node.Name, address, string(node.State), permissions, versions, detail(node)})
	}
	for _, spare := range report.Spares {
		rows = append(rows, []string{spare.Node.Name, spare.Node.Addr, string(spare.State), "-", "-", ""})
	}
	if err := table(out, rows); err != nil {
		return err
	}
	if err := sources(out, report.Sources()); err != nil {
		return err
	}
	if archive, lag := report.Archive(); archive != "" {
		fmt.Fprintf(out, "\nThe lag of %s is %.1f s.\n", Safe(archive), lag.Seconds())
	}
	list(out, "Problems", report.Problems)
	list(out, "Warnings", report.Warnings)
	if report.Healthy() {
		fmt.Fprintf(out, "\nAll %d nodes are up and caught up.\n", len(report.Nodes))
	}
	return nil
}

func list(out io.Writer, heading string, lines []string) {
	if len(lines) > 0 {
		fmt.Fprintf(out, "\n%s:\n", heading)
	}
	for _, line := range lines {
		fmt.Fprintln(out, "  "+Safe(line))
	}
}

func detail(node status.NodeReport) string {
	status := node.Status
	switch {
	case node.Node.Role == cluster.Index:
		return indexDetail(node)
	case status == nil:
		return ""
	case node.Node.Role == cluster.Gateway:
		uncertainty := time.Duration(status.GetUncertaintyMicros()) * time.Microsecond
		return fmt.Sprintf("%s, clock uncertainty %.1f ms", node.Node.URL, uncertainty.Seconds()*1000)
	case status.GetLeader():
		return "leader"
	default:
		return ""
	}
}

func indexDetail(node status.NodeReport) string {
	text := "voter"
	if node.Node.Copy {
		text = "copy"
	}
	if node.Status != nil {
		text += fmt.Sprintf(", %d documents, %d chunks", node.Status.GetDocuments(), node.Status.GetChunks())
	}
	if node.Status.GetMerging() {
		text += ", merging"
	}
	return text
}

// StatusJSON prints what Status does, for programs.
func StatusJSON(out io.Writer, report status.Report) error {
	type nodeJSON struct {
		nodeIdentity
		State              status.State `json:"state"`
		Problem            string       `json:"problem,omitempty"`
		Leader             bool         `json:"leader"`
		PermissionRevision uint64       `json:"permission_revision"`
		VersionRevision    uint64       `json:"version_revision"`
		Documents          uint64       `json:"documents,omitempty"`
		Chunks             uint64       `json:"chunks,omitempty"`
		Digest             string       `json:"digest,omitempty"`
		Merging            bool         `json:"merging,omitempty"`
		UncertaintyMicros  int64        `json:"clock_uncertainty_micros,omitempty"`
		ResidentBytes      uint64       `json:"resident_bytes,omitempty"`
		MajorFaults        uint64       `json:"major_faults,omitempty"`
	}
	var nodes []nodeJSON
	for _, node := range report.Nodes {
		status, digest := node.Status, ""
		if status != nil && node.Node.Role == cluster.Index {
			digest = fmt.Sprintf("%016x", status.GetDigest())
		}
		nodes = append(nodes, nodeJSON{
			nodeIdentity: identity(node.Node), State: node.State, Problem: node.Problem, Leader: status.GetLeader(),
			PermissionRevision: status.GetPermissions(), VersionRevision: status.GetVersions(),
			Documents: status.GetDocuments(), Chunks: status.GetChunks(), Digest: digest, Merging: status.GetMerging(),
			UncertaintyMicros: status.GetUncertaintyMicros(), ResidentBytes: status.GetResidentBytes(), MajorFaults: status.GetMajorFaults(),
		})
	}
	spares := []nodeJSON{}
	for _, spare := range report.Spares {
		spares = append(spares, nodeJSON{nodeIdentity: identity(spare.Node), State: spare.State, Problem: spare.Problem})
	}
	summary := map[string]any{
		"spares":   spares,
		"healthy":  report.Healthy(),
		"problems": append([]string{}, report.Problems...),
		"warnings": append([]string{}, report.Warnings...),
		"nodes":    nodes,
		"sources":  sourcesJSON(report.Sources()),
	}
	if archive, lag := report.Archive(); archive != "" {
		summary["archive_lag_seconds"] = lag.Seconds()
	}
	return JSON(out, summary)
}
