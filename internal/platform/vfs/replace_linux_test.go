package vfs

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/privilege"
)

func TestGroupMemberReplacesAGroupWritableFile(t *testing.T) {
	if os.Geteuid() != privilege.RootUserID {
		t.Skip("changing the user needs root")
	}
	const userID, groupID = 64001, 64002
	directory, err := os.MkdirTemp("", "nerova-volume-") // The parent of t.TempDir admits only its owner.
	require.NoError(t, err)
	defer os.RemoveAll(directory)
	shared, private := directory+"/shared", directory+"/private"
	require.NoError(t, errors.Join(os.Chown(directory, 0, groupID), os.Chmod(directory, 0o770),
		os.WriteFile(shared, nil, 0o600), os.Chown(shared, 0, groupID), os.Chmod(shared, 0o660),
		os.WriteFile(private, nil, 0o600), os.Chown(private, userID+2, groupID)))

	member := privilege.Identity{UserID: userID, GroupID: userID, SupplementaryGroupIDs: []int{groupID}}
	require.NoError(t, privilege.RunAs(member, func() error { return WriteFileAtomically(OS, shared, []byte("new")) }))
	require.ErrorIs(t, privilege.RunAs(member, func() error { return WriteFileAtomically(OS, private, nil) }), os.ErrPermission)

	replaced, err := os.Stat(shared)
	require.NoError(t, err)
	require.Equal(t, []any{os.FileMode(0o660), groupID}, []any{replaced.Mode(), privilege.GetOwner(replaced).GroupID})
}
