package supervise

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"larkmoor.example/picket/internal/cluster"
)

// stopPatience is how long a node has to stop cleanly before it is killed.
const stopPatience = 20 * time.Second

// Process is a node running on this machine.
type Process struct {
	Name string

	cmd  *exec.Cmd
	done chan struct{}
	err  error // set before done closes
}

// OpenLog opens LogFile for appending.
func OpenLog(dir, name string) (*os.File, error) {
	path := cluster.LogFile(dir, name)
	if err := os.MkdirAll(filepath.Dir(path), 0o750); err != nil {
		return nil, err
	}
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
}

// Start runs "binary node --dir dir --name name". On Linux the node dies with
// this process.
func Start(binary, dir, name string, extraArgs ...string) (*Process, error) {
	return StartThrough([]string{binary}, dir, name, extraArgs...)
}

// StartThrough is Start for a command line that ends with the binary, such as taskset's.
func StartThrough(command []string, dir, name string, extraArgs ...string) (*Process, error) {
	log, err := OpenLog(dir, name)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd := exec.Command(command[0], slices.Concat(command[1:], []string{"node", "--dir", dir, "--name", name}, extraArgs)...)
	cmd.Stdout, cmd.Stderr = log, log
	return StartCommand(name, cmd)
}

// StartCommand is Start for a command that the caller has prepared.
func StartCommand(name string, cmd *exec.Cmd) (*Process, error) {
	cmd.SysProcAttr = childAttributes()
	process := &Process{Name: name, cmd: cmd, done: make(chan struct{})}
	started := make(chan error)
	go func() {
		// The kernel signals the child when the thread that started it ends, so
		// that thread must last as long as the child.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := cmd.Start()
		started <- err
		if err == nil {
			process.err = cmd.Wait()
			close(process.done)
		}
	}()
	if err := <-started; err != nil {
		return nil, fmt.Errorf("starting %s: %w", name, err)
	}
	return process, nil
}

// PID is the process's id.
func (p *Process) PID() int { return p.cmd.Process.Pid }

// Done closes when the process has ended.
func (p *Process) Done() <-chan struct{} { return p.done }

// Wait waits for the process to end, and returns nil if its exit code was 0.
func (p *Process) Wait() error {
	<-p.done
	return p.err
}

// Kill ends the process as a crash would, and waits until it is gone.
func (p *Process) Kill() error {
	if err := p.Signal(syscall.SIGKILL); err != nil {
		return err
	}
	<-p.done
	return nil
}

// Stop asks the process to stop, paused or not, and returns what Wait does. One
// that takes too long is killed.
func (p *Process) Stop() error {
	if err := errors.Join(p.Signal(syscall.SIGTERM), p.Resume()); err != nil {
		return err
	}
	select {
	case <-p.done:
		return p.err
	case <-time.After(stopPatience):
		return errors.Join(fmt.Errorf("%s did not stop within %v, and was killed", p.Name, stopPatience), p.Kill())
	}
}

// Pause freezes the process, and on Linux waits until it is frozen. Its
// connections stay open.
func (p *Process) Pause() error {
	if err := p.Signal(syscall.SIGSTOP); err != nil {
		return err
	}
	return awaitStop(p.PID())
}

// Resume undoes Pause.
func (p *Process) Resume() error { return p.Signal(syscall.SIGCONT) }

// Signal sends a signal, unless the process has ended.
func (p *Process) Signal(signal os.Signal) error {
	if err := p.cmd.Process.Signal(signal); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}

// LogTail returns the last lines of a log, or why it can't.
func LogTail(path string, lines int) string {
	data, err := os.ReadFile(path)
	if err != nil {
		return err.Error()
	}
	all := strings.Split(strings.TrimSpace(string(data)), "\n")
	return strings.Join(all[max(len(all)-lines, 0):], "\n")
}
