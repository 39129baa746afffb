package transport

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"

	"larkmoor.example/picket/internal/cluster/protocol"
	"larkmoor.example/picket/internal/schema/wire"
)

// protocolPrefix begins the names by which ALPN negotiates a protocol.
const protocolPrefix = "picket/"

// UpgradeAdvice ends the error of every call between nodes that have no protocol in common.
const UpgradeAdvice = "stop every node, install one release on every host, and start them again"

func protocolName(number uint32) string { return fmt.Sprint(protocolPrefix, number) }

// offerOf names a range's protocols, newest first.
func offerOf(speaks protocol.Range) (names []string) {
	for number := speaks.Newest; number >= speaks.Oldest; number-- {
		names = append(names, protocolName(number))
	}
	return names
}

// agree returns the newest protocol that a caller has offered and the node speaks. It returns an error if there is
// none, or if the protocols are followed by other terms than ours.
func agree(speaks protocol.Range, offer, terms []string) (uint32, error) {
	count := 0
	for count < len(offer) && strings.HasPrefix(offer[count], protocolPrefix) {
		count++
	}
	offered, theirs := offer[:count], offer[count:]
	for number := speaks.Newest; number >= speaks.Oldest; number-- {
		if !slices.Contains(offered, protocolName(number)) {
			continue
		}
		if len(theirs) > 0 && len(terms) > 0 && !slices.Equal(theirs, terms) {
			return 0, fmt.Errorf("the node's cluster.json has %s and its caller's %s; copy the right one to every host",
				terms, theirs)
		}
		return number, nil
	}
	return 0, fmt.Errorf("the node speaks protocol %s and its caller %q; %s",
		strings.Join(offerOf(speaks), ", "), offered, UpgradeAdvice)
}

// checkAgreed refuses a caller that the cluster has left behind, except for the calls by which it finds that out.
// It is asked for each call, since a connection may be older than the upgrade.
func checkAgreed(agreed, inForce uint32, m Method) error {
	if agreed >= inForce || m == wire.MethodProtocols || m == wire.MethodStoreProtocol {
		return nil
	}
	return fmt.Errorf("the cluster's protocol is %d and the caller's newest is %d; install the newer release where the caller runs",
		inForce, agreed)
}

// explainAlert puts words to the alert with which protocol 1 refuses all others.
func explainAlert(err error) error {
	remote, ok := errors.AsType[*net.OpError](err)
	if ok && strings.HasSuffix(remote.Error(), "no application protocol") {
		return fmt.Errorf("the node speaks an older protocol than %s; %s", protocolName(protocol.Own.Oldest), UpgradeAdvice)
	}
	return err
}
