package devnet

import (
	"fmt"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/testnet/checker"
	"nerova.example/ledger/internal/testnet/devnet/process"
)

// stopTimeout is far above a node's drain time, so that only a hang exceeds it.
const stopTimeout = 30 * time.Second

// stallThreshold is well below the longest gap between commits that the checker permits.
const stallThreshold = 2 * time.Second

// record is the content of runner.json: what the runner needs to continue after
// its own restart. It is saved after every event and every new observation.
type record struct {
	Release     int    `json:"release"`
	Binary      string `json:"binary"`
	IsKilled    bool   `json:"is_killed"`
	IsPaused    bool   `json:"is_paused"`
	HasLostDisk bool   `json:"has_lost_disk"`
	// NextEventIndex follows the last event that was applied to this validator.
	NextEventIndex int `json:"next_event_index"`
	// Failures are the errors of those events.
	Failures []string `json:"failures,omitempty"`
	// SavedAtMs is the Unix time up to which Observations is known to be complete.
	SavedAtMs int64 `json:"saved_at_ms"`
	// Observations are in Unix time, because they begin before the trace clock is set.
	Observations []checker.Observation `json:"observations"`
}

// validator controls the successive processes of one validator. One goroutine
// at a time applies actions; the monitor and the exit watcher run beside it.
type validator struct {
	network *Network
	index   int
	home    string
	// endpoint indexes Network.locations and the clients' endpoints. It exceeds index for the second node of pair, which is nil without a standby.
	endpoint int
	pair     *pair

	// fileMutex orders the writes of runner.json.
	fileMutex sync.Mutex

	mutex  sync.Mutex
	record record
	// process is nil unless state is running or paused.
	process  *process.Process
	state    checker.ProcessState
	status   nodeStatus
	usage    usageMeter
	restarts restartMeter
	// roundTripsMs is indexed by the peer's public key.
	roundTripsMs map[string]float32
	// lastCommitTime is when a poll last showed a new, current height.
	lastCommitTime time.Time
}

// updateState applies change under the mutex and records the state that results.
func (v *validator) updateState(change func()) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	change()
	observation := checker.Observation{
		Validator: v.index, Process: v.state, Release: v.record.Release, ReportedRelease: v.status.release, Mode: v.status.mode,
		Side: v.network.partitions.GetSide(v.index), CutPeers: v.network.partitions.ListCutPeers(v.index), HasLostDisk: v.record.HasLostDisk,
		IsByzantine: slices.Contains(v.network.manifest.Scenario.Byzantine, v.index),
	}
	if count := len(v.record.Observations); count > 0 {
		last := v.record.Observations[count-1]
		if observation.AtMs = last.AtMs; reflect.DeepEqual(observation, last) {
			return
		}
	}
	// Strictly increasing times keep the order through any sort.
	observation.AtMs = max(v.network.readClockMs(), observation.AtMs+1)
	v.record.Observations = append(v.record.Observations, observation)
}

func (v *validator) getProcess() (*process.Process, checker.ProcessState) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.process, v.state
}

func (v *validator) getLogPath() string { return filepath.Join(v.home, LogFileName) }

func (v *validator) saveRecord() error {
	v.fileMutex.Lock()
	defer v.fileMutex.Unlock()
	v.mutex.Lock()
	v.record.SavedAtMs = v.network.readClockMs()
	snapshot := v.record
	v.mutex.Unlock()
	return writeJSON(filepath.Join(v.home, recordFileName), snapshot)
}

// isRecordOutdated reports whether a power loss would now hide a crash or a stall
// from the checker. While blocks commit, their times show that the process ran.
func (v *validator) isRecordOutdated() bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	isStalled := v.state == checker.ProcessRunning && time.Since(v.lastCommitTime) > stallThreshold
	return isStalled || v.record.Observations[len(v.record.Observations)-1].AtMs >= v.record.SavedAtMs
}

// loadRecord also records that the process ended with the previous runner, at
// the latest time at which it is known to have run.
func (v *validator) loadRecord() error {
	if err := readJSON(filepath.Join(v.home, recordFileName), &v.record); err != nil || len(v.record.Observations) == 0 {
		return err
	}
	stop := v.record.Observations[len(v.record.Observations)-1]
	stop.AtMs, stop.Process, stop.Mode = max(stop.AtMs+1, v.record.SavedAtMs, v.readLastBlockTimeMs()), checker.ProcessStopped, ""
	v.record.Observations = append(v.record.Observations, stop)
	return nil
}

// readLastBlockTimeMs returns 0 if no block is readable. The node reports damage itself.
func (v *validator) readLastBlockTimeMs() int64 {
	log, err := blocklog.Open(vfs.OS, config.BlocksDirectory(v.home), blocklog.Options{ReadOnly: true})
	if err != nil {
		return 0
	}
	defer log.Close()
	last, err := log.ReadHeader(log.Height())
	if err != nil {
		return 0
	}
	return int64(last.Header.TimeMs)
}

// restoreProcess brings the process into the state that the record requires.
func (v *validator) restoreProcess() error {
	if v.record.IsKilled {
		v.detachProcess()
		return nil
	}
	isPaused := v.record.IsPaused
	if err := v.startProcess(); err != nil {
		return err
	}
	if isPaused {
		v.pauseProcess()
	}
	return v.saveRecord()
}

func (v *validator) buildCommand() process.Command {
	replacer := strings.NewReplacer("{index}", strconv.Itoa(v.index), "{home}", v.home)
	command := process.Command{
		Path: v.network.resolveBinary(v.record.Binary), Arguments: []string{"node", "--home", v.home}, LogPath: v.getLogPath(),
	}
	for _, argument := range v.network.options.NodeArguments {
		command.Arguments = append(command.Arguments, replacer.Replace(argument))
	}
	for _, variable := range v.network.options.NodeEnvironment {
		command.Environment = append(command.Environment, replacer.Replace(variable))
	}
	return command
}

// startProcess does nothing if a process exists.
func (v *validator) startProcess() error {
	if current, _ := v.getProcess(); current != nil {
		return nil
	}
	lastPrecommit, launchTime := v.readLastPrecommit(), time.Now()
	started, err := process.Start(v.buildCommand())
	if err != nil {
		return fmt.Errorf("start validator %d: %w", v.index, err)
	}
	v.updateState(func() {
		v.process, v.state = started, checker.ProcessRunning
		v.restarts.recordLaunch(launchTime, v.record.IsKilled)
		v.record.IsKilled, v.record.IsPaused = false, false
		v.usage.restartCounter()
	})
	go v.watchExit(started)
	go v.watchFirstVote(started, lastPrecommit)
	return nil
}

func (v *validator) watchExit(watched *process.Process) {
	err := watched.Wait()
	v.updateState(func() {
		if v.process == watched {
			v.process, v.state, v.status = nil, checker.ProcessCrashed, nodeStatus{}
			v.network.logf("validator %d exited by itself (error: %v): see %s", v.index, err, v.getLogPath())
		}
	})
}

// detachProcess marks the coming exit of the process as intended, and returns
// the process, or nil if there is none.
func (v *validator) detachProcess() (detached *process.Process) {
	v.sampleUsage()
	v.updateState(func() {
		detached, v.process, v.state, v.status = v.process, nil, checker.ProcessStopped, nodeStatus{}
	})
	return detached
}

// stopProcess ends the process gracefully. The process has exited even if it returns an error.
func (v *validator) stopProcess() error {
	if detached := v.detachProcess(); detached != nil {
		if err := detached.Stop(stopTimeout); err != nil {
			return fmt.Errorf("stop validator %d: %w: see %s", v.index, err, v.getLogPath())
		}
	}
	return nil
}

func (v *validator) killProcess() {
	if detached := v.detachProcess(); detached != nil {
		detached.Kill()
	}
	v.updateState(func() { v.record.IsKilled = true })
}

func (v *validator) pauseProcess() {
	var paused *process.Process
	v.updateState(func() {
		if paused = v.process; paused != nil {
			v.state, v.record.IsPaused = checker.ProcessPaused, true
		}
	})
	if paused != nil {
		paused.Pause()
	}
}

func (v *validator) resumeProcess() {
	v.updateState(func() {
		if v.process != nil {
			v.process.Resume()
			v.state, v.record.IsPaused = checker.ProcessRunning, false
		}
	})
}
