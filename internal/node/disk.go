package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"larkmoor.example/picket/internal/audit/copies"
	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/base/durable"
	"larkmoor.example/picket/internal/base/space"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/schema/wire"
)

// warnAtPercent is how full a disk is when picket status warns. An audit trail grows steadily, so the rest lasts a
// quarter as long as the disk has.
const warnAtPercent = 80

// registerDisk adds the metrics of the disk under the node's data directory.
func (p *process) registerDisk() {
	gauge := func(name, help string, of func(vfs.DiskUsage) uint64) {
		options := prometheus.GaugeOpts{Namespace: "picket", Subsystem: "node", Name: name, Help: help}
		promauto.With(p.metrics).NewGaugeFunc(options, func() float64 { return float64(of(p.diskUsage())) })
	}
	gauge("disk_free_bytes", "What the node may still write to the disk of its data directory.",
		func(usage vfs.DiskUsage) uint64 { return usage.AvailBytes })
	gauge("disk_size_bytes", "What is used on that disk, and what is free.", usableBytes)
}

// diskUsage is zero for a disk that can't tell.
func (p *process) diskUsage() vfs.DiskUsage {
	usage, _ := space.Of(p.self.DataDir)
	return usage
}

// usableBytes leaves out what the file system reserves for root.
func usableBytes(usage vfs.DiskUsage) uint64 { return usage.UsedBytes + usage.AvailBytes }

// probeDiskEvery is how often a node whose work has no watchdog tries its disk.
const probeDiskEvery = 5 * time.Second

// watchDisk notices a hang wherever an erasure may be stuck in it. Errors are left to the work that meets them,
// but a spare has none, and must not be given a place on a disk that refuses writes.
func (p *process) watchDisk(ctx context.Context, probe func() error) {
	for clock.Sleep(ctx, probeDiskEvery) {
		err := p.diskWatchdog.Do(probe)
		p.diskRefuses.Store(errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EIO))
	}
}

func (p *process) touchDisk() error {
	return errors.Join(os.Chtimes(p.self.DataDir, time.Now(), time.Time{}), durable.SyncDir(p.self.DataDir))
}

// appendDisk adds what is wrong with the disk to an encoded wire.NodeStatus.
func (p *process) appendDisk(status []byte) []byte {
	usage := p.diskUsage()
	more := &wire.NodeStatus{Warnings: spaceWarnings(p.self.Role, usage), DiskUnfit: copies.IsNearlyFull(usage)}
	if p.diskRefuses.Load() {
		more.DiskUnfit = true
		more.Warnings = append(more.Warnings, "its disk is read-only or failing: mend or replace it")
	}
	select {
	case <-p.diskWatchdog.Hung():
		more.DiskUnfit = true
		more.Faults = []string{fmt.Sprintf("its disk hangs (%v), so it can neither store nor erase text: mend or replace it", durable.ErrHung)}
	default:
	}
	encoded, _ := more.MarshalVT() // it has no errors to give
	return slices.Concat(status, encoded)
}

func spaceWarnings(role cluster.Role, usage vfs.DiskUsage) []string {
	size := usableBytes(usage)
	if size == 0 || usage.UsedBytes*100/size < warnAtPercent {
		return nil
	}
	warning := fmt.Sprintf("its disk is %d%% full", usage.UsedBytes*100/size)
	if role == cluster.Gateway {
		warning += ", and it refuses all reads once its audit trail has no room: " +
			"give it more space, or shorten history_keep with picket settings"
	}
	return []string{warning}
}
