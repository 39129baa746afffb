package scale

import (
	"cmp"
	"flag"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/supervise"
	"larkmoor.example/picket/internal/lab/rig"
)

var (
	binary = flag.String("picket", "", "the binary to measure (default: one built from this tree)")
	keptIn = flag.String("dir", "", "keep the cluster in this directory, and use the one that is there")
)

func TestMain(m *testing.M) { rig.Main(m) }

// A site is a cluster whose nodes run only when they are told to. Unlike a rig.Cluster, it can outlive its benchmark.
type site struct {
	*cluster.Config
	b       *testing.B
	isNew   bool
	running map[string]*supervise.Process
}

func openSite(b *testing.B, options cluster.Options) *site {
	s := &site{b: b, running: map[string]*supervise.Process{}}
	if *binary == "" {
		*binary = rig.Binary(b)
	}
	dir := cmp.Or(*keptIn, b.TempDir())
	var err error
	if s.Config, err = cluster.Load(dir); err != nil {
		options.BasePort, err = cluster.FreeBasePort(options.Ports())
		require.NoError(b, err)
		s.Config, err = cluster.Init(dir, options)
		require.NoError(b, err)
		s.isNew = true
	}
	b.Cleanup(func() {
		for name := range s.running {
			s.kill(name)
		}
	})
	return s
}

// start gives each node four processors, as if it had a machine of that size.
func (s *site) start(nodes ...cluster.Node) {
	for _, node := range nodes {
		log, err := supervise.OpenLog(s.Dir, node.Name)
		require.NoError(s.b, err)
		cmd := exec.Command(*binary, "node", "--dir", s.Dir, "--name", node.Name)
		cmd.Stdout, cmd.Stderr, cmd.Env = log, log, append(os.Environ(), "GOMAXPROCS=4")
		process, err := supervise.StartCommand(node.Name, cmd)
		require.NoError(s.b, err)
		s.running[node.Name] = process
		require.NoError(s.b, log.Close())
	}
}

func (s *site) kill(name string) {
	require.NoError(s.b, s.running[name].Kill())
	delete(s.running, name)
}

// A usage is what some processes have taken of the machine so far.
type usage struct {
	cpu            time.Duration
	resident, peak uint64
	descriptors    int
}

func (s *site) usage(nodes ...cluster.Node) (sum usage) {
	for _, node := range nodes {
		process, err := procfs.NewProc(s.running[node.Name].PID())
		require.NoError(s.b, err)
		stat, err := process.Stat()
		require.NoError(s.b, err)
		memory, err := process.NewStatus()
		require.NoError(s.b, err)
		descriptors, err := process.FileDescriptorsLen()
		require.NoError(s.b, err)
		sum.cpu += time.Duration(stat.CPUTime() * float64(time.Second))
		sum.resident, sum.peak, sum.descriptors = sum.resident+memory.VmRSS, sum.peak+memory.VmHWM, sum.descriptors+descriptors
	}
	return sum
}

// bytesIn passes over the files that are removed while it looks.
func bytesIn(dir string) (sum int64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil {
			if info, err := entry.Info(); err == nil {
				sum += info.Size()
			}
		}
		return nil
	})
	return sum
}
