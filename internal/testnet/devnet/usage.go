package devnet

import (
	"math"
	"time"

	"github.com/prometheus/procfs"

	"nerova.example/ledger/internal/testnet/loadgen"
)

// Usage is the resource consumption of a validator or a machine. It is zero on
// systems without /proc.
type Usage struct {
	// CPUCores is the mean over the trace.
	CPUCores float64 `json:"cpu_cores"`
	// PhaseCPUCores has one mean for each phase of the trace.
	PhaseCPUCores   []float64 `json:"phase_cpu_cores,omitempty"`
	PeakMemoryBytes uint64    `json:"peak_memory_bytes,omitempty"`
	// StealCores is the mean over the trace of the time that a hypervisor withheld from a machine.
	StealCores float64 `json:"steal_cores,omitempty"`
}

// usageMeter accumulates CPU time across the restarts of a process.
type usageMeter struct {
	samples []cpuSample
	// earlierSeconds is the CPU time of the processes before the current one.
	earlierSeconds  float64
	peakMemoryBytes uint64
}

type cpuSample struct {
	time         time.Time
	totalSeconds float64
}

func (m *usageMeter) addSample(now time.Time, cpuSeconds float64, peakMemoryBytes uint64) {
	m.samples = append(m.samples, cpuSample{time: now, totalSeconds: m.earlierSeconds + cpuSeconds})
	m.peakMemoryBytes = max(m.peakMemoryBytes, peakMemoryBytes)
}

// machineMeter covers all processes and the kernel, whose network work is
// not all charged to the node.
type machineMeter struct{ used, stolen usageMeter }

func (m *machineMeter) addSample() {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return
	}
	if stat, err := proc.Stat(); err == nil {
		cpu := stat.CPUTotal
		m.used.addSample(time.Now(), cpu.User+cpu.Nice+cpu.System+cpu.IRQ+cpu.SoftIRQ, 0)
		m.stolen.addSample(time.Now(), cpu.Steal, 0)
	}
}

func (m *machineMeter) computeUsage(startTime time.Time, trace *loadgen.Trace) Usage {
	usage := m.used.computeUsage(startTime, trace)
	usage.StealCores = m.stolen.computeCores(startTime, trace.DurationMs)
	return usage
}

// restartCounter announces that the following samples are of a new process.
func (m *usageMeter) restartCounter() {
	if len(m.samples) > 0 {
		m.earlierSeconds = m.samples[len(m.samples)-1].totalSeconds
	}
}

func (m *usageMeter) computeUsage(startTime time.Time, trace *loadgen.Trace) Usage {
	usage := Usage{CPUCores: m.computeCores(startTime, trace.DurationMs), PeakMemoryBytes: m.peakMemoryBytes}
	for _, phase := range trace.Phases {
		usage.PhaseCPUCores = append(usage.PhaseCPUCores, m.computeCores(startTime, phase.DurationMs))
		startTime = addMilliseconds(startTime, phase.DurationMs)
	}
	return usage
}

func (m *usageMeter) computeCores(startTime time.Time, durationMs int64) float64 {
	var included []cpuSample
	for _, sample := range m.samples {
		if !sample.time.Before(startTime) && !sample.time.After(addMilliseconds(startTime, durationMs)) {
			included = append(included, sample)
		}
	}
	if len(included) < 2 {
		return 0
	}
	first, last := included[0], included[len(included)-1]
	return math.Round(1000*(last.totalSeconds-first.totalSeconds)/last.time.Sub(first.time).Seconds()) / 1000
}
