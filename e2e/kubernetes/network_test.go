//go:build kubernetes

package kubernetes

import (
	"flag"
	"net"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/dns/dnsmessage"
)

// bridge is the address at which pods reach the test, and DNS.
const bridge = "10.42.0.1"

var dnsLag = flag.Duration("dns-lag", 500*time.Millisecond, "how long DNS keeps an answer")

// startNetwork also gives the test a /run of its own, in memory.
func startNetwork(t *testing.T) {
	require.NoError(t, shell(`
		mount -t tmpfs tmpfs /run
		ip link set lo up
		ip link add pods address 02:00:00:00:00:01 type bridge
		ip address add $1/16 dev pods
		ip link set pods up
		echo "nameserver $1" >/run/resolv.conf
		[ -e /etc/resolv.conf ] || install -D /dev/null "$(readlink -m /etc/resolv.conf)" # it may be a link into /run
		mount --bind /run/resolv.conf /etc/resolv.conf`, bridge))
}

// serveDNS names the pods that the real controller has published for headless services, a little late.
// It returns the set of addresses that it has been told of.
func serveDNS(t *testing.T, api *controlPlane) *sync.Map {
	conn, err := net.ListenPacket("udp", bridge+":53")
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	var names atomic.Value
	names.Store(map[string]netip.Addr{})
	told := &sync.Map{}
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(200 * time.Millisecond) {
			if published, err := api.publishedNames(); err == nil {
				time.AfterFunc(*dnsLag, func() { names.Store(published) })
				for _, address := range published {
					told.Store(address.String(), true)
				}
			}
		}
	}()
	go func() {
		for buffer := make([]byte, 1500); ; {
			n, from, err := conn.ReadFrom(buffer)
			if err != nil {
				return
			}
			var query dnsmessage.Message
			if query.Unpack(buffer[:n]) == nil && len(query.Questions) == 1 {
				packed, _ := answer(query, names.Load().(map[string]netip.Addr)).Pack()
				_, _ = conn.WriteTo(packed, from)
			}
		}
	}()
	return told
}

func answer(query dnsmessage.Message, names map[string]netip.Addr) *dnsmessage.Message {
	reply := &dnsmessage.Message{Header: dnsmessage.Header{ID: query.ID, Response: true, Authoritative: true}, Questions: query.Questions}
	question := query.Questions[0]
	if address, isKnown := names[question.Name.String()]; !isKnown {
		reply.RCode = dnsmessage.RCodeNameError
	} else if question.Type == dnsmessage.TypeA {
		reply.Answers = []dnsmessage.Resource{{
			Header: dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class}, Body: &dnsmessage.AResource{A: address.As4()},
		}}
	}
	return reply
}

func (c *controlPlane) publishedNames() (map[string]netip.Addr, error) {
	var list struct {
		Items []struct {
			Metadata  struct{ Labels map[string]string }
			Endpoints []struct {
				Hostname   string
				Addresses  []netip.Addr
				Conditions struct{ Ready bool }
			}
		}
	}
	err := c.call("GET", "/apis/discovery.k8s.io/v1/namespaces/"+namespace+"/endpointslices?labelSelector=service.kubernetes.io/headless", "", &list)
	names := map[string]netip.Addr{}
	for _, slice := range list.Items {
		for _, endpoint := range slice.Endpoints {
			if endpoint.Conditions.Ready {
				labels := []string{endpoint.Hostname, slice.Metadata.Labels["kubernetes.io/service-name"], namespace, "svc.cluster.local."}
				names[strings.Join(labels, ".")] = endpoint.Addresses[0]
			}
		}
	}
	return names, err
}
