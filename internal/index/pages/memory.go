package pages

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"
)

// MachineMemory returns the memory that the process may use, or 0 if that is not known.
var MachineMemory = sync.OnceValue(func() uint64 {
	memory, _ := memlimit.FromSystem()
	if limit, err := memlimit.FromCgroup(); err == nil && limit < memory {
		return limit
	}
	return memory
})

// reserve returns how much of the memory is left for the cache of text, and for what the process may take before it next looks
// at Spare. That is a twelfth, but more of a small machine's, since a heap grows as fast there.
func reserve(limit int) int { return max(limit/12, min(limit/6, 640<<20)) }

// Cacheable returns how many bytes of files the page cache can be trusted with, once nothing is spare.
func Cacheable() int { return reserve(int(MachineMemory())) / 2 }

// Spare returns how many more bytes the process may take for good, or how many it should give back if that is below zero.
// It goes by the host and by the process's control group, either of which other nodes may share. It is 0 if it can't tell.
func Spare() int {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	host, err := fs.Meminfo()
	if err != nil || host.MemAvailableBytes == nil {
		return 0
	}
	self, err := fs.Self()
	if err != nil {
		return 0
	}
	own, err := self.NewStatus()
	if err != nil {
		return 0
	}
	return spare(int(MachineMemory()), int(*host.MemAvailableBytes), max(int(own.RssAnon), heldByGroup(self)))
}

// spare takes the bytes that the host could free, and those under the limit that it could not.
func spare(limit, available, held int) int { return min(available, limit-held) - reserve(limit) }

// heldByGroup returns the anonymous memory of a process's control group, or 0 if that is not known.
func heldByGroup(self procfs.Proc) (bytes int) {
	groups, _ := self.Cgroups() // then there are none
	for _, group := range groups {
		if group.HierarchyID == 0 { // version 2
			stat, _ := os.ReadFile(filepath.Join("/sys/fs/cgroup", group.Path, "memory.stat"))
			_, _ = fmt.Sscanf(string(stat), "anon %d", &bytes) // either failure leaves 0
		}
	}
	return bytes
}
