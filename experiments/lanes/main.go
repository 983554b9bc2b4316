// Command lanes measures package lanes under load, with rounds, timeouts and faults.
//
//	go run . simulate -mbit 50 -fault withhold
//	lanes devnet run -hosts FILE -machine-index I -start-time UNIX -output-directory D [flags]
//	lanes devnet merge D
//
// The first form is a deterministic simulation. The others have the arguments of the ledger's
// fleet runner, and run one validator on each host over TCP. journal/lanes.md has the results.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// hostReport is the file that each host writes.
type hostReport struct {
	Arguments []string
	Result    result
}

// hostOptions holds the flags that only a run over TCP has.
type hostOptions struct {
	hostsPath, outputDirectory string
	machineIndex               int
	startTime                  int64
}

func main() {
	err := errors.New("usage: lanes simulate [flags] | lanes devnet run [flags] | lanes devnet merge DIRECTORY")
	switch arguments := os.Args[1:]; {
	case len(arguments) >= 1 && arguments[0] == "simulate":
		var s *scenario
		if s, _, err = parseArguments(arguments[1:]); err == nil {
			fmt.Println(simulate(s))
		}
	case len(arguments) >= 2 && arguments[0] == "devnet" && arguments[1] == "run":
		err = runHost(arguments[2:])
	case len(arguments) == 3 && arguments[0] == "devnet" && arguments[1] == "merge":
		err = mergeReports(arguments[2])
	}
	if err != nil {
		log.Fatal(err)
	}
}

func parseArguments(arguments []string) (*scenario, hostOptions, error) {
	s, options, flags := new(scenario), hostOptions{}, flag.NewFlagSet("lanes", flag.ContinueOnError)
	s.registerFlags(flags)
	flags.StringVar(&options.hostsPath, "hosts", "", "file whose lines begin with the validators' addresses")
	flags.StringVar(&options.outputDirectory, "output-directory", "", "directory of the hosts' reports")
	flags.IntVar(&options.machineIndex, "machine-index", 0, "line of this host in -hosts")
	flags.Int64Var(&options.startTime, "start-time", 0, "Unix time at which the load starts")
	flags.String("directory", "", "unused, because nothing is stored")
	if err := flags.Parse(arguments); err != nil {
		return nil, options, err
	}
	return s, options, s.prepare()
}

func runHost(arguments []string) error {
	s, options, err := parseArguments(arguments)
	if err != nil || options.machineIndex >= s.validatorCount { // Further hosts are for clients, which this command lacks.
		return err
	}
	hosts, err := os.ReadFile(options.hostsPath)
	if err != nil {
		return err
	}
	var addresses []string
	for line := range strings.Lines(string(hosts)) {
		address, _, _ := strings.Cut(line, " ")
		addresses = append(addresses, address)
	}
	if len(addresses) < s.validatorCount {
		return fmt.Errorf("%s has %d hosts, expected at least %d", options.hostsPath, len(addresses), s.validatorCount)
	}
	measured, err := runProcess(s, options.machineIndex, addresses, time.Unix(options.startTime, 0))
	if err != nil {
		return err
	}
	if err := os.MkdirAll(options.outputDirectory, 0o755); err != nil {
		return err
	}
	return os.WriteFile(getReportPath(options.outputDirectory, options.machineIndex), mustSucceed(json.Marshal(hostReport{arguments, measured})), 0o644)
}

func getReportPath(directory string, index int) string {
	return filepath.Join(directory, fmt.Sprintf("lanes-%d.json", index))
}

func mergeReports(directory string) error {
	var s *scenario
	var results []result
	for s == nil || len(results) < s.validatorCount {
		data, err := os.ReadFile(getReportPath(directory, len(results)))
		if err != nil {
			return err
		}
		var report hostReport
		if err := json.Unmarshal(data, &report); err != nil {
			return err
		}
		if s, _, err = parseArguments(report.Arguments); err != nil {
			return err
		}
		results = append(results, report.Result)
	}
	fmt.Println(summarize(s, results))
	return nil
}
