package status

import "larkmoor.example/picket/internal/schema/wire"

// Sources returns the ages of connected sources and feeds, as the gateway with the latest permissions knows them.
func (r Report) Sources() []*wire.SourceAge {
	var latest *wire.NodeStatus
	for _, node := range r.Nodes {
		if len(node.Status.GetSources()) > 0 && node.Status.GetPermissions() >= latest.GetPermissions() {
			latest = node.Status
		}
	}
	return latest.GetSources()
}
