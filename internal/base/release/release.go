// Package release says which version of Picket is running.
package release

import "runtime/debug"

// version is set by make release.
var version string

// Version is the release's, or else the module's.
func Version() string {
	if build, ok := debug.ReadBuildInfo(); ok && version == "" {
		return build.Main.Version
	}
	return version
}
