package cluster

import (
	"fmt"
	"net"
	"os"
	"regexp"
	"slices"
	"strings"
)

const loopback = "127.0.0.1"

// Hosts names, for each role, the host of each of its nodes.
type Hosts map[Role][]string

var hostName = regexp.MustCompile(`^[A-Za-z0-9]([A-Za-z0-9._-]*[A-Za-z0-9])?$`)

// ReadHosts reads a file with a line "ROLE HOST" for each node. Blank lines and
// everything after a # are ignored.
func ReadHosts(path string) (Hosts, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	hosts := Hosts{}
	for i, line := range strings.Split(strings.TrimPrefix(string(data), "\ufeff"), "\n") {
		line, _, _ = strings.Cut(line, "#")
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		}
		if len(fields) != 2 || !slices.Contains(Roles, Role(fields[0])) {
			return nil, fmt.Errorf("%s:%d: want ROLE HOST, where ROLE is one of %v", path, i+1, Roles)
		}
		if err := checkHost(fields[1]); err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, i+1, err)
		}
		hosts[Role(fields[0])] = append(hosts[Role(fields[0])], fields[1])
	}
	for _, role := range Roles {
		if len(hosts[role]) == 0 {
			return nil, fmt.Errorf("%s has no %s line, and a cluster needs every role", path, role)
		}
	}
	return hosts, nil
}

func checkHost(host string) error {
	if net.ParseIP(host) == nil && !hostName.MatchString(host) {
		return fmt.Errorf("%q is not a host name or IP address (ports count up from --base-port)", host)
	}
	return nil
}
