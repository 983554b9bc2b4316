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
	PhaseCPUCores []float64 `json:"phase_cpu_cores,omitempty"`
	// PhaseKernelCores is the part of a validator's PhaseCPUCores that the kernel spent, mostly on sockets.
	PhaseKernelCores []float64 `json:"phase_kernel_cores,omitempty"`
	// PhaseRunQueueCores is the mean number of a validator's threads that were waiting for a core.
	PhaseRunQueueCores []float64 `json:"phase_run_queue_cores,omitempty"`
	// PhaseSentBytesPerSecond is a validator's payload to its peers, or all that a machine sends, except on loopback.
	PhaseSentBytesPerSecond []float64 `json:"phase_sent_bytes_per_second,omitempty"`
	// PhaseRefusalsPerSecond holds a validator's refusals for overload, by the limit that caused them. It includes retries.
	PhaseRefusalsPerSecond map[string][]float64 `json:"phase_refusals_per_second,omitempty"`
	// PhaseBlockLimit is the mean size of the largest block that a validator with lanes would have proposed.
	PhaseBlockLimit []float64 `json:"phase_block_limit,omitempty"`
	PeakMemoryBytes uint64    `json:"peak_memory_bytes,omitempty"`
	// StealCores is the mean over the trace of the time that a hypervisor withheld from a machine.
	StealCores float64 `json:"steal_cores,omitempty"`
}

// usageMeter accumulates a validator's usage across the restarts of its process.
type usageMeter struct {
	cpuSeconds, kernelSeconds, runQueueSeconds, sentBytes counter
	peakMemoryBytes                                       uint64
	limits                                                limitMeter
}

func (m *usageMeter) addSample(now time.Time, cpuSeconds float64, peakMemoryBytes uint64) {
	m.cpuSeconds.addSample(now, cpuSeconds)
	m.peakMemoryBytes = max(m.peakMemoryBytes, peakMemoryBytes)
}

// restartCounter announces that the following samples are of a new process.
func (m *usageMeter) restartCounter() {
	for _, restarted := range []*counter{&m.cpuSeconds, &m.kernelSeconds, &m.runQueueSeconds, &m.sentBytes} {
		restarted.restart()
	}
	m.limits.restartCounters()
}

func (m *usageMeter) computeUsage(startTime time.Time, trace *loadgen.Trace) Usage {
	return Usage{
		CPUCores: m.cpuSeconds.computeRate(startTime, trace.DurationMs), PhaseCPUCores: m.cpuSeconds.computePhaseRates(startTime, trace),
		PhaseKernelCores: m.kernelSeconds.computePhaseRates(startTime, trace), PhaseRunQueueCores: m.runQueueSeconds.computePhaseRates(startTime, trace),
		PhaseSentBytesPerSecond: m.sentBytes.computePhaseRates(startTime, trace), PeakMemoryBytes: m.peakMemoryBytes,
		PhaseRefusalsPerSecond: m.limits.computeRefusalRates(startTime, trace), PhaseBlockLimit: m.limits.blockLimitIntegral.computePhaseRates(startTime, trace),
	}
}

// machineMeter covers all processes and the kernel, whose network work is
// not all charged to the node.
type machineMeter struct {
	used          usageMeter
	stolenSeconds counter
}

func (m *machineMeter) addSample() {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return
	}
	if stat, err := proc.Stat(); err == nil {
		cpu := stat.CPUTotal
		m.used.addSample(time.Now(), cpu.User+cpu.Nice+cpu.System+cpu.IRQ+cpu.SoftIRQ, 0)
		m.stolenSeconds.addSample(time.Now(), cpu.Steal)
	}
	if interfaces, err := proc.NetDev(); err == nil {
		delete(interfaces, "lo")
		m.used.sentBytes.addSample(time.Now(), float64(interfaces.Total().TxBytes))
	}
}

func (m *machineMeter) computeUsage(startTime time.Time, trace *loadgen.Trace) Usage {
	usage := m.used.computeUsage(startTime, trace)
	usage.StealCores = m.stolenSeconds.computeRate(startTime, trace.DurationMs)
	return usage
}

// roundFigure keeps three decimals.
func roundFigure(value float64) float64 { return math.Round(1000*value) / 1000 }
