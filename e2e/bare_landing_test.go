package e2e

import (
	"bufio"
	"net"
	"net/http"
	"runtime"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
)

// A keptConnection sends a bare request, runs meanwhile once the gateway's host has it, and then waits as a proxy would.
type keptConnection struct {
	t         *testing.T
	key       string
	meanwhile func()
}

func (k keptConnection) Do(req *http.Request) (*http.Response, error) {
	conn, err := net.Dial("tcp", req.URL.Host)
	require.NoError(k.t, err)
	k.t.Cleanup(func() { _ = conn.Close() })
	req.Header.Set("Authorization", "Bearer "+k.key)
	require.NoError(k.t, req.Write(conn))
	k.meanwhile()
	return http.ReadResponse(bufio.NewReader(conn), req)
}

func TestABareWriteThatLayUnreadBrieflyReopensNothing(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux says how long a request lay unread")
	}
	const callersPatience = 50 * time.Millisecond
	c, _ := start(t, twoGateways)
	s := open(t, c, 1)
	key, err := c.AdminKey()
	require.NoError(t, err)
	for name, r := range races {
		r.prepare(s, name)
		proxy := keptConnection{t, key, func() {
			time.Sleep(callersPatience)
			require.NoError(t, r.close(s.ctx(), s.Client, name))
			c.Resume("gateway-0")
		}}
		c.Pause("gateway-0")
		err := r.late(s.ctx(), struct {
			picketv1connect.PermissionServiceClient
			picketv1connect.DocumentServiceClient
		}{picketv1connect.NewPermissionServiceClient(proxy, c.URL(0)), picketv1connect.NewDocumentServiceClient(proxy, c.URL(0))}, name)
		assert.Equal(t, connect.CodeUnavailable, connect.CodeOf(err), name)
		assert.Nil(t, s.get(name, name), name)
	}
}

func TestABarePutThatLayUnreadBrieflyReplacesNoLaterPut(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux says how long a request lay unread")
	}
	c, _ := start(t, twoGateways)
	s := open(t, c, 1)
	key, err := c.AdminKey()
	require.NoError(t, err)
	s.share("ana", doc("claim", "first"))
	proxy := keptConnection{t, key, func() {
		time.Sleep(75 * time.Millisecond)
		s.put(doc("claim", "final"))
		c.Resume("gateway-0")
	}}
	c.Pause("gateway-0")
	draft := &pb.PutDocumentsRequest{Documents: []*pb.Document{doc("claim", "draft")}}
	_, err = picketv1connect.NewDocumentServiceClient(proxy, c.URL(0)).PutDocuments(s.ctx(), draft)
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
	require.Equal(t, "final", s.get("ana", "claim").GetDocument().GetChunks()[0].GetText())
}

func TestSourcesThatAskForTheSameMembershipAreNotLateForEachOther(t *testing.T) {
	_, s := start(t, twoGateways)
	basis := s.permit("group:claims member user:bo")
	as := func(source, line string) error {
		req := changes(line)
		req.Source, req.BasedOn = source, basis
		_, err := s.WritePermissions(s.ctx(), req)
		return err
	}
	require.NoError(t, as("hr", "group:claims member user:ana"))
	require.NoError(t, as("crm", "group:claims member user:ana"))
	refused(t, as("hr", "-group:claims member user:ana"), connect.CodeFailedPrecondition, "based_on")
	s.permit("-group:claims member user:ana")
	refused(t, as("legal", "group:claims member user:ana"), connect.CodeFailedPrecondition, "based_on")
}
