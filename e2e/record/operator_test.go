package record

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/clustertest"
)

// An operator runs commands beside the load, and runs again those that fail.
type operator struct {
	*load
	t                    *testing.T
	binary, dir, backups string
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// run kills the command when the load stops, or once patience is over.
func (o *operator) run(patience time.Duration, name string, args ...string) (stdout []byte, ok bool) {
	ctx, cancel := context.WithTimeout(o.running, patience)
	defer cancel()
	var stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, o.binary, append(args, "--dir", o.dir)...)
	cmd.Stderr = &stderr
	stdout, err := cmd.Output()
	assert.NotContains(o.t, stderr.String(), "goroutine ", "%s crashed", name)
	if err != nil {
		o.count(name + " failed or killed")
		o.t.Logf("%s %s: %v: %s", time.Now().Format(time.StampMilli), name, err, stderr.Bytes()[max(0, stderr.Len()-300):])
	} else {
		o.count(name + " done")
	}
	return stdout, err == nil
}

func (o *operator) start() {
	o.repeat(200*time.Millisecond, o.reshard)
	o.repeat(3*time.Second, o.backUp)
	o.repeat(4*time.Second, o.verify)
}

// reshard adds a shard and retires the oldest, so that in time all content has moved.
func (o *operator) reshard(rng *rand.Rand) {
	config, err := cluster.Load(o.dir)
	if !assert.NoError(o.t, err) {
		return
	}
	finish := func(name string, args ...string) {
		for patience := pick(rng, []time.Duration{2 * time.Second, time.Hour}); o.running.Err() == nil; patience = time.Hour {
			if _, ok := o.run(patience, name, args...); ok {
				return
			}
			time.Sleep(300 * time.Millisecond)
			if now, err := cluster.Load(o.dir); err == nil && !slices.Contains(now.Shards(), config.Shards()[0]) {
				return // it was killed after its last step
			}
		}
	}
	if len(config.Shards()) <= 2 {
		finish("shard add", "shard", "add")
	} else {
		finish("shard retire", "shard", "retire", fmt.Sprint(config.Shards()[0]))
	}
}

func (o *operator) backUp(rng *rand.Rand) {
	b := backup{dir: filepath.Join(o.backups, fmt.Sprint(rng.Uint64()))}
	b.start = time.Now()
	if _, ok := o.run(time.Hour, "backup", "backup", b.dir); !ok {
		return
	}
	b.end = time.Now()
	var manifest struct {
		Permissions, Versions struct{ Revision uint64 }
	}
	data, err := os.ReadFile(filepath.Join(b.dir, "manifest.json"))
	if assert.NoError(o.t, err) && assert.NoError(o.t, json.Unmarshal(data, &manifest)) {
		b.at.revision = [2]uint64{manifest.Permissions.Revision, manifest.Versions.Revision}
		o.add(func() { o.record.backups = append(o.record.backups, b) })
	}
}

func (o *operator) verify(*rand.Rand) {
	var v verification
	if stdout, _ := o.run(time.Hour, "audit verify", "audit", "verify", "--json", "--all-text"); json.Unmarshal(stdout, &v) == nil {
		o.add(func() { o.verifications = append(o.verifications, v) })
	}
}

// follow does what the shard commands ask: it destroys retired nodes, hands out cluster.json, and starts new nodes.
func follow(t *testing.T, c *clustertest.Cluster) {
	config, err := cluster.Load(c.Dir)
	require.NoError(t, err)
	before := c.All()
	retired := slices.DeleteFunc(c.All(), func(name string) bool { return slices.Contains(cluster.Names(config.Nodes), name) })
	c.Kill(retired...)
	c.Wipe(retired...)
	if c.Adopt(config); !slices.Equal(before, c.All()) {
		t.Log(time.Now().Format(time.StampMilli), "the shards are", c.Shards())
	}
	c.Start(slices.DeleteFunc(c.All(), func(name string) bool { return slices.Contains(before, name) })...)
}

// settle waits for picket status, as the docs ask after a bad disk.
func settle(t *testing.T, c *clustertest.Cluster) {
	for deadline := time.Now().Add(clustertest.Patience); ; {
		follow(t, c)
		out, err := clustertest.Run(t, "status", "--dir", c.Dir, "--wait", "3s")
		if err == nil {
			return
		}
		require.True(t, time.Now().Before(deadline), "the healed cluster has not caught up: %v\n%s", err, out)
	}
}
