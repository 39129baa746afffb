package console

import (
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/status"
	"larkmoor.example/picket/internal/cluster/transport"
)

const (
	// shareFor bounds what any number of consoles cost the nodes.
	shareFor = 500 * time.Millisecond
	// goalFor is how long one round's revisions serve as the next one's goal.
	goalFor = 5 * time.Second
)

// Cluster implements picketv1connect.ClusterServiceHandler.
type Cluster struct {
	live    *cluster.Live
	dial    func(name string) *transport.Peer
	buckets []float64

	mu       sync.Mutex // held for a whole round
	config   *cluster.Config
	checker  *status.Checker
	last     *picketv1.StatusResponse
	lastDone time.Time
}

// NewCluster returns a Cluster that dials no node until it is asked. The buckets are those of the gateways' histograms.
func NewCluster(live *cluster.Live, dial func(name string) *transport.Peer, buckets []float64) *Cluster {
	return &Cluster{live: live, dial: dial, buckets: buckets}
}

// Status holds nodes to the revisions of the round before, since even a healthy one is a moment behind while writes arrive.
func (c *Cluster) Status(ctx context.Context, _ *picketv1.StatusRequest) (*picketv1.StatusResponse, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.lastDone) < shareFor {
		return c.last, nil
	}
	c.followConfig()
	ctx = context.WithoutCancel(ctx) // others share the round, and one cut short would report live nodes as down
	goal := status.Revisions{Permissions: c.last.GetPermissionRevision(), Versions: c.last.GetVersionRevision()}
	if time.Since(c.lastDone) > goalFor {
		goal, _ = status.StoreRevisions(c.checker.Ask(ctx))
		time.Sleep(shareFor / 2)
	}
	asked := timestamppb.Now()
	answers := c.checker.Ask(ctx)
	report := status.Judge(answers, goal)
	highest, _ := status.StoreRevisions(answers)
	status := &picketv1.StatusResponse{
		Time: asked, Problems: report.Problems, Warnings: report.Warnings, BucketSeconds: c.buckets,
		PermissionRevision: highest.Permissions, VersionRevision: highest.Versions,
	}
	for _, node := range report.Nodes {
		status.Nodes = append(status.Nodes, describe(node))
	}
	c.last, c.lastDone = status, time.Now()
	return status, nil
}

func (c *Cluster) followConfig() {
	config := c.live.Config()
	if config == c.config {
		return
	}
	if c.checker != nil {
		c.checker.Close()
	}
	c.config, c.checker = config, status.CheckerOver(config, c.dial)
}

func describe(report status.NodeReport) *picketv1.NodeStatus {
	node, status := report.Node, report.Status
	return &picketv1.NodeStatus{
		Name: node.Name, Role: string(node.Role), Address: node.Addr, State: string(report.State), Problem: report.Problem,
		PermissionRevision: status.GetPermissions(), VersionRevision: status.GetVersions(), ResidentBytes: status.GetResidentBytes(),
		Leader: status.GetLeader(), Shard: uint32(node.Shard), Documents: status.GetDocuments(), Chunks: status.GetChunks(),
		LagSeconds: float64(status.GetLagMicros()) / 1e6, ClockUncertaintySeconds: float64(status.GetUncertaintyMicros()) / 1e6,
		SearchBuckets: status.GetSearchBuckets(), ReadsRefused: status.GetReadsRefused(),
	}
}
