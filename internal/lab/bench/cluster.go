package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"larkmoor.example/picket/client"
	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/status"
	"larkmoor.example/picket/internal/cluster/supervise"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/lab/bench/model"
)

// Protocols are the ways to call a gateway.
var Protocols = []string{"connect", "grpc", "json"}

const (
	startTimeout = 2 * time.Minute
	indexTimeout = time.Hour
)

// Cluster is a Picket cluster as a System.
type Cluster struct {
	// Caller is client, except during a run with PlainClient.
	Caller
	client  *client.Client
	config  client.Config
	dir     string
	watcher watcher
	// metered is every node, or none for a cluster from ConnectClient.
	metered []cluster.Node
	tokens  token.Codec
	// Only for a cluster from StartCluster.
	temporary string
	nodes     *supervise.Supervisor
	// zones takes the place of nodes in a cluster from StartInZones.
	zones *zones
}

// Connect opens the running cluster whose directory is dir. If it runs another release, binary is that release's picket.
func Connect(ctx context.Context, dir, binary, protocol string) (*Cluster, error) {
	c := &Cluster{}
	if binary != "" {
		c.watcher = otherRelease{binary: binary, dir: dir}
	}
	if err := c.connect(ctx, dir, protocol); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// ConnectClient is Connect for Options.ExtraLoad. It talks only to the gateways, which may be of any release.
func ConnectClient(dir, protocol string) (*Cluster, error) {
	c := &Cluster{}
	if _, err := c.connectClient(dir, protocol); err != nil {
		return nil, err
	}
	return c, nil
}

// StartCluster runs a new cluster in a temporary directory under parent, which Close removes.
// It tells out of nodes that die.
func StartCluster(ctx context.Context, binary, parent string, shape cluster.Options, protocol string, out io.Writer) (*Cluster, error) {
	dir, err := os.MkdirTemp(parent, "picket-bench-")
	if err != nil {
		return nil, err
	}
	c := &Cluster{temporary: dir}
	if err = c.start(ctx, binary, shape, out); err == nil {
		err = c.connect(ctx, dir, protocol)
	}
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context, binary string, shape cluster.Options, out io.Writer) (err error) {
	if shape.BasePort, err = cluster.FreeBasePort(shape.Ports()); err != nil {
		return err
	}
	config, err := cluster.Init(c.temporary, shape)
	if err != nil {
		return err
	}
	if c.nodes, err = supervise.Run(ctx, binary, config, out); err != nil {
		return err
	}
	return c.nodes.WaitReady()
}

func (c *Cluster) connectClient(dir, protocol string) (*cluster.Config, error) {
	config, err := cluster.Load(dir)
	if err != nil {
		return nil, err
	}
	secrets, err := config.GatewaySecrets()
	if err != nil {
		return nil, err
	}
	c.tokens = token.NewCodec(secrets...)
	if c.config, err = client.ConfigFromDir(dir); err != nil {
		return nil, err
	}
	c.config.GRPC, c.config.JSON = protocol == "grpc", protocol == "json"
	c.client, err = client.New(c.config)
	c.Caller = c.client
	return config, err
}

func (c *Cluster) connect(ctx context.Context, dir, protocol string) error {
	config, err := c.connectClient(dir, protocol)
	if err != nil {
		return err
	}
	c.dir, c.metered = dir, config.Nodes
	if c.watcher == nil {
		checker, err := status.NewChecker(config)
		if err != nil {
			return err
		}
		c.watcher = sameRelease{checker}
	}
	return c.awaitHealthy(ctx, startTimeout)
}

// Close ends the connections, and stops and removes a cluster from StartCluster.
func (c *Cluster) Close() error {
	if c.client != nil {
		c.client.Close()
	}
	if c.watcher != nil {
		c.watcher.Close()
	}
	var err error
	if c.nodes != nil {
		err = c.nodes.Stop()
	}
	if c.zones != nil {
		err = c.zones.close()
	}
	if c.temporary != "" {
		err = errors.Join(err, os.RemoveAll(c.temporary))
	}
	return err
}

// Pause implements pauser, for a cluster from StartCluster.
func (c *Cluster) Pause(ctx context.Context, names []string, d time.Duration) (err error) {
	for _, name := range names {
		if c.nodes == nil || c.nodes.Process(name) == nil {
			return fmt.Errorf("--pause takes nodes of the temporary cluster, such as index-0-0, not %q", name)
		}
	}
	if d == 0 {
		return nil
	}
	for _, name := range names {
		err = errors.Join(err, c.nodes.Process(name).Pause())
	}
	clock.Sleep(ctx, d)
	for _, name := range names {
		err = errors.Join(err, c.nodes.Process(name).Resume())
	}
	return err
}

// Decode implements System.
func (c *Cluster) Decode(text string) (model.Snapshot, error) {
	t, err := c.tokens.Decode(text)
	revisions := model.Revisions{Permissions: t.Pair[token.Permissions].Revision, Versions: t.Pair[token.Versions].Revision}
	return model.Snapshot{Revisions: revisions, Time: t.Time}, err
}

// AwaitSearchable waits for every replica of every shard, and for every gateway's mirror.
func (c *Cluster) AwaitSearchable(ctx context.Context) error {
	return c.awaitHealthy(ctx, indexTimeout)
}

func (c *Cluster) awaitHealthy(ctx context.Context, timeout time.Duration) error {
	problems, err := c.watcher.awaitHealthy(ctx, timeout)
	if len(problems) > 0 {
		return fmt.Errorf("the cluster is not up and caught up:\n  %s", strings.Join(problems, "\n  "))
	}
	return err
}

// AwaitTitles implements System. A title that is still withheld afterwards is for the checks to report.
func (c *Cluster) AwaitTitles(ctx context.Context, ids []string) error {
	export, end := client.Service(c.client, picketv1connect.NewExportServiceClient), time.Now().Add(model.TitleDelay)
	return inBatches(ctx, 4, ids, documentsPerWrite, func(ctx context.Context, ids []string) error {
		for len(ids) > 0 && time.Now().Before(end) {
			resp, err := persist(ctx, export.FetchDocuments, &picketv1.FetchDocumentsRequest{DocumentIds: ids})
			if err != nil {
				return fmt.Errorf("reading titles: %w", err)
			}
			isUntitled := func(d *picketv1.StoredDocument) bool { return d.GetContent().GetTitle() == "" }
			if at := slices.IndexFunc(resp.Documents, isUntitled); at < 0 {
				ids = ids[len(resp.Documents):]
			} else {
				ids = ids[at:]
				clock.Sleep(ctx, 250*time.Millisecond)
			}
		}
		return nil
	})
}

// AwaitSettled wants a second without a merge, since one may start as another ends.
func (c *Cluster) AwaitSettled(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, indexTimeout)
	defer cancel()
	for quiet := 0; quiet < 10; quiet++ {
		if merging, err := c.watcher.merging(ctx); err != nil {
			return err
		} else if merging {
			quiet = 0
		}
		if !clock.Sleep(ctx, 100*time.Millisecond) {
			return fmt.Errorf("waiting for merges to end: %w", ctx.Err())
		}
	}
	return nil
}
