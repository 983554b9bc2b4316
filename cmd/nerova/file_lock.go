package main

import (
	"context"
	"errors"
	"os"
	"syscall"

	"github.com/spf13/cobra"
)

// lockFile waits until no other command holds the file that path names, which that command may replace or remove meanwhile.
// A file that cannot be locked, such as a pipe, is used without a lock, and its reader reports a missing one.
func lockFile(ctx context.Context, path string, openFlag int) (unlock func()) {
	unlock = func() {}
	pollUntil(ctx, func() bool {
		if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() && !info.IsDir() {
			return true
		}
		file, err := os.OpenFile(path, openFlag, 0o600)
		if errors.Is(err, os.ErrPermission) {
			file, err = os.Open(path) // Replacing a file needs no permission to write it.
		}
		if err != nil {
			return true
		}
		isBusy := errors.Is(syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK)
		locked, _ := file.Stat()
		if current, err := os.Stat(path); isBusy || err != nil || !os.SameFile(locked, current) {
			_ = file.Close()
			return false
		}
		unlock = func() { _ = file.Close() }
		return true
	})
	return unlock
}

// lockFirstArgument serializes the runs of command, which reads and replaces the file of its first argument.
func lockFirstArgument(command *cobra.Command) *cobra.Command {
	run := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		// NFS locks only a file that is open for writing.
		defer lockFile(command.Context(), arguments[0], os.O_RDWR)()
		if err := command.Context().Err(); err != nil {
			return err
		}
		return run(command, arguments)
	}
	return command
}
