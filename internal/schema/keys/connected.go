package keys

import (
	"bytes"
	"strings"
)

// The names of picket connect's groups. The permission store tells a connector's rows by them.
const (
	// ConnectorsPrefix begins all of them.
	ConnectorsPrefix = "group:connect"
	// ConnectGroupPrefix and a connected source's name are the group of its lease, and begin those of its other groups.
	ConnectGroupPrefix = ConnectorsPrefix + ":"
	// SIDGroupPrefix and a SID are the group that stands for that account, group or domain.
	SIDGroupPrefix = ConnectorsPrefix + "-sid:"
	// TrustedGroupPrefix and a domain's SID are the group of the other domains' accounts that its servers admit.
	TrustedGroupPrefix = SIDGroupPrefix + "trusted:"
)

// IsConnectorsSource is true of ConnectSource, and of the sources that have connected ones' leases and notes.
func IsConnectorsSource(source string) bool {
	name, _, _ := strings.Cut(source, ".")
	return name == ConnectSource
}

// IsConnectorsGroup leaves out a file server's own groups, which people fill, and a directory's records of names, which grant nothing.
func IsConnectorsGroup(group []byte) bool {
	rest, isOwn := bytes.CutPrefix(group, []byte(ConnectGroupPrefix))
	if !isOwn {
		return bytes.HasPrefix(group, []byte(SIDGroupPrefix))
	}
	_, own, _ := bytes.Cut(rest, []byte(":"))
	return !bytes.HasPrefix(own, []byte("local:")) && !bytes.HasPrefix(own, []byte("user:"))
}

// IsLeased reports whether a group's one membership ends when its source lags.
func IsLeased(group string) bool {
	source, isOwn := strings.CutPrefix(group, ConnectGroupPrefix)
	return isOwn && !strings.Contains(source, ":") || strings.HasPrefix(group, TrustedGroupPrefix)
}

// IsGate reports whether a share says its rules so: it requires its lease, and requires or blocks groups of a descriptor's SIDs.
func IsGate(share string, relation Relation, group string) bool {
	rest, isOwn := strings.CutPrefix(group, ConnectGroupPrefix+share)
	isAnyOf := strings.HasPrefix(rest, ":any:")
	return isOwn && (relation == Requires && (rest == "" || isAnyOf) || relation == Blocked && isAnyOf)
}

// ShareOf returns the name that the share of a file or folder has, if it is in one. It takes "doc:ID" or "folder:ID".
func ShareOf(object string) string {
	_, id, _ := strings.Cut(object, ":")
	root, _, _ := strings.Cut(id, "/")
	return root
}

// GateMeaning is equal for the gates of any shares that keep out the same people. It is empty for a lease.
func GateMeaning(relation Relation, group string) string {
	_, members, isAnyOf := strings.Cut(group, ":any:")
	switch {
	case !isAnyOf:
		return ""
	case relation == Blocked:
		return "-" + members
	}
	return "+" + members
}
