// Package devnet runs test networks of real validator processes, applies a
// scenario and a trace to them, and checks the result.
//
// A run on one machine and a run on a fleet share their code: each machine
// produces a Summary, and MergeSummaries turns the summaries into a Report.
// docs/devnet.md describes the commands and files. CPU and memory figures, and the
// termination of the validators after a SIGKILL of the runner, need Linux.
package devnet
