package cluster

import "syscall"

// childAttributes gives a node its own process group, so that Ctrl-C reaches
// only its parent, and ends it when the parent dies.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
