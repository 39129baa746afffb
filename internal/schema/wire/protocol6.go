package wire

import "slices"

// FitProtocol6 clears the fields of a store's command that came with protocol 7. They have no effect before that is in
// force, but an older leader would refuse the command for them, and an older replica would stop at it.
func FitProtocol6(command any) {
	switch cmd := command.(type) {
	case *PermissionCommand:
		cmd.Confined, cmd.OwnPrefixes, cmd.OwnFolders = false, nil, nil
	case *VersionCommand:
		for _, put := range cmd.Puts {
			put.StaysAt = 0
		}
		for _, file := range cmd.Withdrawals {
			file.SourceVersion = nil
		}
	}
}

// FitsProtocol6 reports whether FitProtocol6 would leave a command as it is.
func FitsProtocol6(command any) bool {
	switch cmd := command.(type) {
	case *PermissionCommand:
		return !cmd.Confined
	case *VersionCommand:
		return !slices.ContainsFunc(cmd.Puts, func(put *VersionCommand_Put) bool { return put.StaysAt != 0 }) &&
			!slices.ContainsFunc(cmd.Withdrawals, func(file *VersionCommand_Withdraw) bool { return file.SourceVersion != nil })
	}
	return true
}
