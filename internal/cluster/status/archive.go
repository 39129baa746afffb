package status

import "time"

// Archive names the cluster's archive, or the one that it is a standby of, with the least lag that any gateway knows of.
func (r Report) Archive() (archive string, lag time.Duration) {
	for _, node := range r.Nodes {
		seen := time.Duration(node.Status.GetArchiveLagMicros()) * time.Microsecond
		if node.Status.GetArchive() != "" && (archive == "" || seen < lag) {
			archive, lag = node.Status.GetArchive(), seen
		}
	}
	return archive, lag
}
