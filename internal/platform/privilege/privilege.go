// Package privilege lets a process that root started work as another user, so that
// the kernel gives new files that user's ownership and applies that user's permissions.
//
// The effective user belongs to the whole process. Do not call these functions while
// another goroutine opens files.
package privilege

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/user"
	"strconv"
	"syscall"
)

// RootUserID is the user ID of the superuser.
const RootUserID = 0

// Identity is the user and the groups by which the kernel checks access to files.
type Identity struct {
	UserID, GroupID       int
	SupplementaryGroupIDs []int
}

// GetOwner returns the identity of a file's owner. The groups come from the user
// database, or from the file if the user has no entry there, as in a container.
func GetOwner(file fs.FileInfo) Identity {
	status := file.Sys().(*syscall.Stat_t)
	owner := Identity{UserID: int(status.Uid), GroupID: int(status.Gid)}
	account, err := user.LookupId(strconv.Itoa(owner.UserID))
	if err != nil {
		return owner
	}
	if groupID, err := strconv.Atoi(account.Gid); err == nil {
		owner.GroupID = groupID
	}
	groups, _ := account.GroupIds() // An error only leaves the identity with less access.
	for _, group := range groups {
		if groupID, err := strconv.Atoi(group); err == nil {
			owner.SupplementaryGroupIDs = append(owner.SupplementaryGroupIDs, groupID)
		}
	}
	return owner
}

// String returns the user's name, or the user ID if it has none.
func (i Identity) String() string {
	userID := strconv.Itoa(i.UserID)
	if account, err := user.LookupId(userID); err == nil {
		return account.Username
	}
	return userID
}

// RunAs calls run with identity as the effective one, and then restores the previous one.
// Unless identity is that of the effective user, the real user must be root.
func RunAs(identity Identity, run func() error) error {
	if identity.UserID == os.Geteuid() {
		return run()
	}
	groupIDs, err := os.Getgroups()
	if err != nil {
		return err
	}
	previous := Identity{UserID: os.Geteuid(), GroupID: os.Getegid(), SupplementaryGroupIDs: groupIDs}
	if err = setEffectiveIdentity(identity); err == nil {
		err = run()
	}
	if os.Getuid() == identity.UserID && identity.UserID != RootUserID {
		return err // run has called DropCaller.
	}
	return errors.Join(err, setEffectiveIdentity(previous))
}

// DropCaller makes the identity of the enclosing RunAs permanent, so that the process
// cannot become root again. Outside RunAs it does nothing.
func DropCaller() error {
	userID := os.Geteuid()
	if os.Getuid() != RootUserID || userID == RootUserID {
		return nil
	}
	// For root, setgid and setuid set the real, the effective and the saved ID.
	if err := errors.Join(syscall.Seteuid(RootUserID), syscall.Setgid(os.Getegid()), syscall.Setuid(userID)); err != nil {
		return fmt.Errorf("switch permanently to user %d: %w", userID, err)
	}
	return nil
}

// RunAsCaller calls run as the user who started the process. Within RunAs, it gives
// access to the paths that this user named on the command line.
func RunAsCaller(run func() error) error {
	return RunAs(Identity{UserID: os.Getuid(), GroupID: os.Getgid()}, run)
}

// LoadAsCaller is RunAsCaller for a function of one path.
func LoadAsCaller[T any](load func(path string) (T, error), path string) (result T, err error) {
	err = RunAsCaller(func() error {
		result, err = load(path)
		return err
	})
	return result, err
}

func setEffectiveIdentity(identity Identity) error {
	// Only root may change groups, so the user changes to root first and to its target last.
	if err := errors.Join(syscall.Seteuid(RootUserID), syscall.Setgroups(identity.SupplementaryGroupIDs),
		syscall.Setegid(identity.GroupID), syscall.Seteuid(identity.UserID)); err != nil {
		return fmt.Errorf("switch to user %s: %w", identity, err)
	}
	return nil
}
