package cluster

import (
	"crypto/x509"
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"
)

// maxBalancers keeps a certificate well within what clients take in a handshake.
const maxBalancers = 32

// maxDNSName is the limit of RFC 1035, in characters.
const maxDNSName = 253

var (
	// The last label of a DNS name begins with a letter, or clients would take a mistyped address for a name.
	dnsName = regexp.MustCompile(`^([a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?\.)*[a-z]([a-z0-9-]{0,61}[a-z0-9])?$`)
	// nodeLike matches every name that a node or the operator has, or may get later.
	nodeLike = regexp.MustCompile(fmt.Sprintf(`^(%s|(%s|%s|%s|%s-\d+)-\d+)$`, Admin, Permissions, Versions, Gateway, Index))
)

// parseBalancer returns a load balancer's DNS name or IP address as a certificate has it.
func parseBalancer(given string) (string, error) {
	if ip, err := netip.ParseAddr(given); err == nil {
		if ip = ip.Unmap(); ip.Zone() != "" || ip.IsUnspecified() || ip.IsMulticast() {
			return "", fmt.Errorf("the load balancer's address %q is not one that a client can verify", given)
		}
		return ip.String(), nil
	}
	name := strings.TrimSuffix(strings.ToLower(given), ".")
	switch {
	case strings.Contains(name, "*"):
		return "", fmt.Errorf("the load balancer's name %q has a wildcard, which would let it pass for "+
			"other servers: give each name in full", given)
	case len(name) > maxDNSName || !dnsName.MatchString(name):
		return "", fmt.Errorf("the load balancer's name %q is not a DNS name or an IP address: "+
			"give one such as search.example.com, in ASCII and with no scheme or port", given)
	case nodeLike.MatchString(name):
		return "", fmt.Errorf("the load balancer's name %q is of the kind that nodes know each other by: "+
			"choose another, or add its domain", given)
	}
	return name, nil
}

// ChangeBalancers adds and removes names by which clients reach the gateways. The load balancer's next bundle
// has the result. It changes nothing if it fails, and doesn't save.
func (c *Config) ChangeBalancers(add, remove []string) error {
	changed := c.Clone()
	for _, given := range remove {
		name, err := parseBalancer(given)
		if err != nil {
			return err
		}
		if !slices.Contains(c.Balancers, name) {
			return fmt.Errorf("%q is not among the load balancer's names, which are %q", given, c.Balancers)
		}
		changed.Balancers = slices.DeleteFunc(changed.Balancers, func(other string) bool { return other == name })
	}
	for _, given := range add {
		name, err := parseBalancer(given)
		if err != nil {
			return err
		}
		if !slices.Contains(changed.Balancers, name) {
			changed.Balancers = append(changed.Balancers, name)
		}
	}
	if err := changed.checkBalancers(); err != nil {
		return err
	}
	c.Balancers = changed.Balancers
	return nil
}

func (c *Config) checkBalancers() error {
	if len(c.Balancers) > maxBalancers {
		return fmt.Errorf("load balancers may have %d names in all, not %d", maxBalancers, len(c.Balancers))
	}
	if len(c.Balancers) > 0 && c.CAFile() == "" {
		return errors.New("this cluster's gateways serve plain HTTP on loopback, " +
			"so its clients trust no CA of the cluster's: give the load balancer a certificate of your own")
	}
	for _, given := range c.Balancers {
		name, err := parseBalancer(given)
		if err != nil {
			return err
		}
		if name != given {
			return fmt.Errorf("write the load balancer's name %q as %q", given, name)
		}
	}
	return nil
}

// balancersNotIn returns the load balancers' names for which clients would refuse a certificate.
func (c *Config) balancersNotIn(cert *x509.Certificate) []string {
	return slices.DeleteFunc(slices.Clone(c.Balancers), func(name string) bool { return cert.VerifyHostname(name) == nil })
}

// APICertificateAdvice is what a command adds when a gateway has left a host. It is empty if gateways speak no TLS.
func (c *Config) APICertificateAdvice() string {
	if c.CAFile() == "" {
		return ""
	}
	return "Clients check no revocations, so they accept that gateway's API certificate, for the names that it has, " +
		"until you replace the CA: picket rotate certificates --ca begin."
}
