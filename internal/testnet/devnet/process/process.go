// Package process runs child processes that do not outlive their parent.
package process

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// Command describes a process.
type Command struct {
	Path      string
	Arguments []string
	// Environment holds NAME=value entries that are added to the parent's.
	Environment []string
	// LogPath is the file to which both output streams are appended.
	LogPath string
}

// Process is a started child process. Its methods are safe for concurrent use,
// and those that send a signal do nothing once it has exited.
type Process struct {
	command *exec.Cmd
	exited  chan struct{}
	exitErr error
}

// Start starts the command in its own process group, so that an interrupt from
// the terminal reaches only the parent, which decides how to stop it.
func Start(command Command) (*Process, error) {
	logFile, err := os.OpenFile(command.LogPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	p := &Process{command: exec.Command(command.Path, command.Arguments...), exited: make(chan struct{})}
	p.command.Env = append(os.Environ(), command.Environment...)
	p.command.Stdout, p.command.Stderr = logFile, logFile
	p.command.SysProcAttr = newAttributes()

	started := make(chan error)
	go func() {
		// Linux sends the parent-death signal when the creating thread exits, so
		// this thread must last as long as the child.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := p.command.Start()
		started <- err
		if err == nil {
			p.exitErr = p.command.Wait()
			close(p.exited)
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return p, nil
}

// ID returns the process ID.
func (p *Process) ID() int { return p.command.Process.Pid }

// Wait blocks until the process has exited, and returns an error unless its
// exit status was 0.
func (p *Process) Wait() error {
	<-p.exited
	return p.exitErr
}

// HasExited reports whether Wait would return at once.
func (p *Process) HasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// sendSignal ignores errors: signaling an own child fails only after its exit.
func (p *Process) sendSignal(signal syscall.Signal) { _ = p.command.Process.Signal(signal) }

// Kill sends SIGKILL and waits for the exit.
func (p *Process) Kill() {
	p.sendSignal(syscall.SIGKILL)
	<-p.exited
}

// Stop sends SIGTERM, resumes the process if it is paused, and waits for the
// exit. After timeout it kills the process and returns an error.
func (p *Process) Stop(timeout time.Duration) error {
	p.sendSignal(syscall.SIGTERM)
	p.Resume()
	select {
	case <-p.exited:
	case <-time.After(timeout):
		// A Go program answers SIGQUIT by writing all stacks to its log.
		p.sendSignal(syscall.SIGQUIT)
		killTimer := time.AfterFunc(time.Second, p.Kill)
		defer killTimer.Stop()
		<-p.exited
		return fmt.Errorf("no exit within %v of SIGTERM", timeout)
	}
	// A process that has just started has no handler yet and ends by the signal.
	if status, ok := p.command.ProcessState.Sys().(syscall.WaitStatus); ok && status.Signal() == syscall.SIGTERM {
		return nil
	}
	return p.exitErr
}

// Pause sends SIGSTOP and waits until every thread has stopped, after which the
// process's files do not change.
func (p *Process) Pause() {
	p.sendSignal(syscall.SIGSTOP)
	if !p.HasExited() {
		waitUntilStopped(p.ID())
	}
}

// Resume sends SIGCONT.
func (p *Process) Resume() { p.sendSignal(syscall.SIGCONT) }

// Usage is the resource consumption of a process since its start.
type Usage struct {
	// CPUSeconds includes KernelSeconds.
	CPUSeconds, KernelSeconds float64
	PeakMemoryBytes           uint64
}

// ReadUsage reads /proc. The rusage of wait4 is not used, because its peak
// memory includes that of the parent at the time of the fork.
func (p *Process) ReadUsage() (Usage, error) { return ReadUsage(p.ID()) }

// ReadUsage is Process.ReadUsage for a process that is known by its ID.
func ReadUsage(processID int) (Usage, error) {
	entry, err := procfs.NewProc(processID)
	if err != nil {
		return Usage{}, err
	}
	stat, err := entry.Stat()
	if err != nil {
		return Usage{}, err
	}
	status, err := entry.NewStatus()
	return Usage{CPUSeconds: stat.CPUTime(), KernelSeconds: procfs.ProcStat{STime: stat.STime}.CPUTime(), PeakMemoryBytes: status.VmHWM}, err
}

// ReadRunQueueSeconds returns how long the process's threads have waited for a core, in total.
func (p *Process) ReadRunQueueSeconds() (seconds float64, err error) {
	threads, err := procfs.AllThreads(p.ID())
	for _, thread := range threads {
		if statistics, err := thread.Schedstat(); err == nil { // The thread may have exited.
			seconds += time.Duration(statistics.WaitingNanoseconds).Seconds()
		}
	}
	return seconds, err
}
