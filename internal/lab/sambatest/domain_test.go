//go:build samba

package sambatest

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// Other tests take the server's word for who may open a file, so it must really refuse.
func TestTheServerJudgesByGroupsFoldersAndAccounts(t *testing.T) {
	d := Start(t)
	d.AddUser("ana")
	claims := d.AddGroup("claims")
	opens := func(share, name string) bool {
		s, err := d.Mount("ana", share)
		if err != nil {
			return false
		}
		defer s.Close()
		_, err = s.ReadFile(name)
		require.False(t, os.IsNotExist(err))
		return err == nil
	}
	const admins = "D:P(A;;FA;;;" + DomainAdmins + ")"
	for _, share := range []string{UnixShare, WindowsShare} {
		s, err := d.Mount(Admin, share)
		require.NoError(t, err)
		defer s.Close()
		require.NoError(t, s.Mkdir("closed", 0o777))
		for _, name := range []string{"a.txt", "closed/b.txt"} {
			require.NoError(t, s.WriteFile(name, []byte("text"), 0o666))
			s.SetRules(name, admins+"(A;;FR;;;"+claims+")")
		}
		s.SetRules("closed", admins)
		require.False(t, opens(share, "a.txt"))
	}
	d.SetMember("claims", "ana", true)
	require.True(t, opens(UnixShare, "a.txt"))
	require.False(t, opens(UnixShare, "closed/b.txt"))
	require.True(t, opens(WindowsShare, "closed/b.txt"))
	d.SetShareRules(UnixShare, admins)
	require.False(t, opens(UnixShare, "a.txt"))
	d.SetEnabled("ana", false)
	require.False(t, opens(WindowsShare, "a.txt"))
}
