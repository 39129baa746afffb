package pages

import (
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

// spareShare says that one part in so many of the memory is left for a merge, a growing heap and the cache of text.
const spareShare = 6

// HasSpare reports whether more pages may be locked in memory. It goes by the host, which other nodes may share, and
// by the process's own limit.
func HasSpare() bool {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return false
	}
	host, err := fs.Meminfo()
	if err != nil || host.MemAvailableBytes == nil {
		return false
	}
	self, err := fs.Self()
	if err != nil {
		return false
	}
	own, err := self.NewStatus()
	return err == nil && hasSpare(MachineMemory(), *host.MemAvailableBytes, own.VmLck+own.RssAnon)
}

// hasSpare takes the bytes that the host could free, and those of the process that it could not.
func hasSpare(limit, available, held uint64) bool {
	reserve := limit / spareShare
	return available > reserve && held+reserve < limit
}
