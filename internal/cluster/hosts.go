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

// lineRoles are the roles of a hosts file.
var lineRoles = append(slices.Clone(Roles), Spare)

var hostName = regexp.MustCompile(`^[A-Za-z0-9]([A-Za-z0-9._-]*[A-Za-z0-9])?$`)

// ReadHosts reads a file with a line "ROLE HOST [ZONE]" for each node. A host's zone need be on only one of
// its lines. Blank lines and everything after a # are ignored.
func ReadHosts(path string) (Hosts, Zones, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, nil, err
	}
	hosts, zones := Hosts{}, Zones{}
	for i, line := range strings.Split(strings.TrimPrefix(string(data), "\ufeff"), "\n") {
		line, _, _ = strings.Cut(line, "#")
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		}
		if len(fields) < 2 || len(fields) > 3 || !slices.Contains(lineRoles, Role(fields[0])) {
			return nil, nil, fmt.Errorf("%s:%d: want ROLE HOST [ZONE], where ROLE is one of %v", path, i+1, lineRoles)
		}
		err := checkHost(fields[1])
		if err == nil && len(fields) == 3 {
			err = zones.add(fields[1], fields[2])
		}
		if err != nil {
			return nil, nil, fmt.Errorf("%s:%d: %w", path, i+1, err)
		}
		hosts[Role(fields[0])] = append(hosts[Role(fields[0])], fields[1])
	}
	for _, role := range Roles {
		if len(hosts[role]) == 0 {
			return nil, nil, fmt.Errorf("%s has no %s line, and a cluster needs every role", path, role)
		}
	}
	return hosts, zones, nil
}

func checkHost(host string) error {
	if net.ParseIP(host) == nil && !hostName.MatchString(host) {
		return fmt.Errorf("%q is not a host name or IP address (ports count up from --base-port)", host)
	}
	return nil
}
