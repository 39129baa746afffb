// Package outgoing makes the HTTP transports with which a node calls services outside the cluster.
package outgoing

import (
	"net/http"
	"time"
)

// silence is how long an HTTP/2 connection may be quiet before it is pinged, and then how long the answer may take.
const silence = 5 * time.Second

// NewTransport returns one that notices a connection which has died in silence. A call that times out under HTTP/2 only
// resets its stream, so without pings every later call would go down the same connection.
func NewTransport() *http.Transport {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: silence, PingTimeout: silence}
	return transport
}
