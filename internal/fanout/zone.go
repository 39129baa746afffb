package fanout

import "larkmoor.example/picket/internal/cluster"

// remotePercent is what a replica in another zone counts as taking, of its real time. Traffic between zones costs
// money, so a replica in the gateway's own gets the calls until it is noticeably slower or busier.
const remotePercent = 125

// PreferZoneOf has searches prefer the replicas in that gateway's zone. Call it before any other method.
func (x *Index) PreferZoneOf(gateway string) { x.gateway = gateway }

// isRemote reports whether a node is known to be outside the gateway's zone.
func (x *Index) isRemote(config *cluster.Config, node cluster.Node) bool {
	gateway, listed := config.Node(x.gateway)
	if !listed {
		return false
	}
	own := config.Zones.Site(gateway.Host()).Zone
	return own != "" && config.Zones.Site(node.Host()).Zone != own
}

// wait is the route's, weighed by the replica's zone. It is under 1<<32.
func (r *replica) wait(via routeID) int64 {
	if r.remote.Load() {
		return r.routes[via].wait() * remotePercent / 100
	}
	return r.routes[via].wait()
}
