package e2e

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/timestamppb"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

// A race is a write that opens a document to a user, and a restriction that must outlast a
// late copy of it. In its lines, @ stands for the name of the race, which is the document's id.
type race struct {
	before      []string
	late, close func(ctx context.Context, w writer, name string) error
}

// writer is the Go client, or a bare one.
type writer interface {
	WritePermissions(context.Context, *pb.WritePermissionsRequest) (*pb.WritePermissionsResponse, error)
	PutDocuments(context.Context, *pb.PutDocumentsRequest) (*pb.PutDocumentsResponse, error)
	RetractDocuments(context.Context, *pb.RetractDocumentsRequest) (*pb.RetractDocumentsResponse, error)
	SetExpiry(context.Context, *pb.SetExpiryRequest) (*pb.SetExpiryResponse, error)
}

func permitting(line string) func(context.Context, writer, string) error {
	return func(ctx context.Context, w writer, name string) error {
		req := changes(strings.ReplaceAll(line, "@", name))
		req.AllowUnknown = true
		_, err := w.WritePermissions(ctx, req)
		return err
	}
}

func expiring(in time.Duration) func(context.Context, writer, string) error {
	return func(ctx context.Context, w writer, name string) error {
		_, err := w.SetExpiry(ctx, &pb.SetExpiryRequest{DocumentIds: []string{name}, ExpiresAt: timestamppb.New(time.Now().Add(in))})
		return err
	}
}

func putting(edit func(*pb.Document)) func(context.Context, writer, string) error {
	return func(ctx context.Context, w writer, name string) error {
		_, err := w.PutDocuments(ctx, docs(with(doc(name, "secret"), edit)))
		return err
	}
}

func retracting(ctx context.Context, w writer, name string) error {
	_, err := w.RetractDocuments(ctx, retractions(name))
	return err
}

const granted = "doc:@ viewer user:@"

var races = map[string]race{
	"grant":      {nil, permitting(granted), permitting("-" + granted)},
	"membership": {[]string{"doc:@ viewer group:@"}, permitting("group:@ member user:@"), permitting("-group:@ member user:@")},
	"wall":       {[]string{granted}, permitting("-doc:@ blocked user:@"), permitting("doc:@ blocked user:@")},
	"walled-group": {[]string{granted, "doc:@ blocked group:@"},
		permitting("-group:@ member user:@"), permitting("group:@ member user:@")},
	"move": {[]string{"folder:@ viewer user:@", "folder:shut viewer user:nobody"},
		permitting("doc:@ parent folder:@"), permitting("doc:@ parent folder:shut")},
	"level":      {[]string{granted}, permitting("doc:@ level 0"), permitting("doc:@ level 2")},
	"clearance":  {[]string{granted, "doc:@ level 2"}, permitting("user:@ level 2"), permitting("user:@ level 0")},
	"suspension": {[]string{granted}, permitting("resume user:@"), permitting("suspend user:@")},
	"expiry":     {[]string{granted}, expiring(time.Hour), expiring(-time.Hour)},
	"put-expiry": {[]string{granted}, putting(func(d *pb.Document) { d.NeverExpires = true }), expiring(-time.Hour)},
	"reinstate":  {[]string{granted}, putting(func(d *pb.Document) { d.Reinstate = true }), retracting},
}

func (r race) prepare(s session, name string) {
	s.put(doc(name, "secret"))
	for _, line := range r.before {
		require.NoError(s.t, permitting(line)(s.ctx(), s.Client, name))
	}
}

// bare makes plain HTTP calls, with none of the Go client's help.
func bare(t *testing.T, c *rig.Cluster, gateway int) writer {
	key, err := c.AdminKey()
	require.NoError(t, err)
	bearer := connect.WithInterceptors(connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
			req.Header().Set("Authorization", "Bearer "+key)
			return next(ctx, req)
		}
	}))
	return struct {
		picketv1connect.PermissionServiceClient
		picketv1connect.DocumentServiceClient
	}{
		picketv1connect.NewPermissionServiceClient(http.DefaultClient, c.URL(gateway), bearer),
		picketv1connect.NewDocumentServiceClient(http.DefaultClient, c.URL(gateway), bearer),
	}
}

func TestLateWrites(t *testing.T) {
	shape := cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 2}
	c, _ := start(t, rig.Options{Options: shape, Links: true})
	s := open(t, c, 1)
	for name, test := range map[string]func(*testing.T, *rig.Cluster, session){
		"the Go client's, held up on the way": testLateCopies,
		"bare, at a paused gateway":           testLateAtAPausedGateway,
		"bare, held up behind the gateway":    testLateBehindTheGateway,
		"waiting callers are not refused":     testWaitingCallers,
		"based_on":                            testBasedOn,
		"request ids":                         testRequestIDsOfCredentials,
	} {
		t.Run(name, func(t *testing.T) {
			c.WaitReady()
			test(t, c, s.in(t))
		})
	}
}

func testLateCopies(t *testing.T, c *rig.Cluster, s session) {
	target, err := url.Parse(c.URL(0))
	require.NoError(t, err)
	gateway, kept := httputil.NewSingleHostReverseProxy(target), make(chan *http.Request, 1)
	var keeping atomic.Bool
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPost || !keeping.CompareAndSwap(true, false) {
			gateway.ServeHTTP(w, r)
			return
		}
		body, _ := io.ReadAll(r.Body)
		late := r.Clone(t.Context())
		late.Body = io.NopCloser(bytes.NewReader(body))
		kept <- late
		w.WriteHeader(http.StatusBadGateway)
	}))
	defer relay.Close()
	sender := c.Client(client.Config{URLs: []string{relay.URL}, RetryFor: -1})
	for name, r := range races {
		name = "relay-" + name
		r.prepare(session{sender, t}, name)
		keeping.Store(true)
		require.Equal(t, connect.CodeUnavailable, connect.CodeOf(r.late(s.ctx(), sender, name)))
		require.NoError(t, r.close(s.ctx(), sender, name))

		answer := httptest.NewRecorder()
		gateway.ServeHTTP(answer, <-kept)
		require.Equal(t, http.StatusConflict, answer.Code, "%s: %s", name, answer.Body)
		require.Nil(t, s.get(name, name), name)

		require.NoError(t, r.late(s.ctx(), sender, name))
		require.NotNil(t, s.get(name, name), "%s: the same write, sent afresh, opens it", name)
	}
}

// giveUpAndRestrict sends every race's late write to gateway 0, which can't carry it out, and then its restriction to the other.
func giveUpAndRestrict(t *testing.T, c *rig.Cluster, s session, prefix string, obstruct, clear func()) {
	for name, r := range races {
		r.prepare(s, prefix+name)
	}
	obstruct()
	var callers errgroup.Group
	for name, r := range races {
		late, ctx := bare(t, c, 0), within(t, time.Second)
		callers.Go(func() error {
			_ = r.late(ctx, late, prefix+name) // it may or may not have happened
			return nil
		})
	}
	require.NoError(t, callers.Wait())
	for name, r := range races {
		require.NoError(t, r.close(s.ctx(), s.Client, prefix+name))
	}
	clear()
	c.WaitReady()
	for until := time.Now().Add(time.Second); time.Now().Before(until); {
		for name := range races {
			require.Nil(t, s.get(prefix+name, prefix+name), name)
		}
	}
}

func testLateAtAPausedGateway(t *testing.T, c *rig.Cluster, s session) {
	giveUpAndRestrict(t, c, s, "paused-", func() { c.Pause("gateway-0") }, func() { c.Resume("gateway-0") })
}

func testLateBehindTheGateway(t *testing.T, c *rig.Cluster, s session) {
	giveUpAndRestrict(t, c, s, "held-", func() { c.Hold([]string{"gateway-0"}, []string{"permissions-0", "versions-0"}) }, c.Heal)
}

// A caller that is still waiting never sees the refusal of a stale basis.
func testWaitingCallers(t *testing.T, c *rig.Cluster, s session) {
	for kind, w := range map[string]writer{
		"bare": bare(t, c, 0), "gRPC": c.Client(client.Config{GRPC: true}), "JSON": c.Client(client.Config{JSON: true}),
	} {
		for name, r := range races {
			name = kind + "-" + name
			r.prepare(s, name)
			require.NoError(t, r.close(s.ctx(), s.Client, name))
			err := r.late(s.ctx(), w, name)
			for kind == "bare" && err != nil && strings.Contains(err.Error(), "has stalled") { // as it may, on a busy machine
				err = r.late(s.ctx(), w, name)
			}
			require.NoError(t, err, name)
			require.NotNil(t, s.get(name, name), name)
		}
	}
	var writers errgroup.Group
	for ctx, i := s.ctx(), 0; i < 16; i++ {
		writers.Go(func() error { return putting(func(*pb.Document) {})(ctx, s.Client, "contended") })
	}
	require.NoError(t, writers.Wait())
	s.requireVersions([]uint64{17}, doc("contended", "last"))
}

func testBasedOn(t *testing.T, _ *rig.Cluster, s session) {
	cut := func(chunks ...uint32) string {
		saved, err := s.RetractDocuments(s.ctx(), &pb.RetractDocumentsRequest{
			Retractions: []*pb.Retraction{{DocumentId: "policy", Chunks: chunks, ExpectedVersion: new(uint64(1))}},
		})
		require.NoError(t, err)
		return saved.GetToken()
	}
	mend := func(basedOn string) error {
		_, err := s.tryPut(with(expecting(1, doc("policy", "mended")), func(d *pb.Document) { d.Reinstate, d.BasedOn = true, basedOn }))
		return err
	}
	tokens := s.share("ed", doc("policy", "excess 100", "unlawful exclusion"))
	cut(0)
	read := s.get("ed", "policy").GetSnapshot()
	retracted := cut(1)
	refused(t, mend(""), connect.CodeFailedPrecondition, "based_on")
	refused(t, mend(read), connect.CodeFailedPrecondition, "based_on", `"policy"`)
	refused(t, mend(tokens[0]), connect.CodeFailedPrecondition, "version store")
	refused(t, mend("pk1.damaged"), connect.CodeInvalidArgument)
	require.Nil(t, s.get("ed", "policy"))
	require.NoError(t, mend(retracted))

	grant := changes("doc:policy viewer user:ed")
	grant.BasedOn = s.get("ed", "policy").GetSnapshot()
	revoked := s.permit("-doc:policy viewer user:ed")
	_, err := s.WritePermissions(s.ctx(), grant)
	refused(t, err, connect.CodeFailedPrecondition, "based_on", `"doc:policy"`)
	grant.BasedOn = revoked
	s.permit("-doc:policy viewer user:ed", "doc:policy viewer user:other")
	_, err = s.WritePermissions(s.ctx(), grant)
	refused(t, err, connect.CodeFailedPrecondition, "based_on")
	grant.BasedOn = s.search(everything("ed")).GetSnapshot()
	s.permit("-doc:policy viewer user:other")
	_, err = s.WritePermissions(s.ctx(), grant)
	require.NoError(t, err, "a restriction of something else is no conflict")
}

func testRequestIDsOfCredentials(t *testing.T, c *rig.Cluster, s session) {
	made, err := client.Service(s.Client, picketv1connect.NewCredentialServiceClient).
		CreateKey(s.ctx(), &pb.CreateKeyRequest{Name: "legal", Scopes: []string{"permissions", "documents"}})
	require.NoError(t, err)
	legal := c.Client(client.Config{Key: made.GetSecret(), RetryFor: rig.Patience})

	var repeats errgroup.Group
	secrets, ctx := make([]string, 16), s.ctx()
	for i := range secrets {
		repeats.Go(func() error {
			made, err := client.Service(s.Client, picketv1connect.NewCredentialServiceClient).
				CreateKey(ctx, &pb.CreateKeyRequest{Name: "repeated", Scopes: []string{"search"}, RequestId: "one request, sent many times"})
			secrets[i] = made.GetSecret()
			return err
		})
	}
	require.NoError(t, repeats.Wait())
	require.Len(t, slices.Compact(secrets), 1)
	_, err = client.Service(s.Client, picketv1connect.NewCredentialServiceClient).
		CreateKey(ctx, &pb.CreateKeyRequest{Name: "another", Scopes: []string{"search"}, RequestId: "one request, sent many times"})
	refused(t, err, connect.CodeInvalidArgument, "request_id")

	revoke := changes("-doc:shared viewer user:ann")
	revoke.RequestId = "number 1"
	for _, caller := range []*client.Client{s.Client, legal} {
		s.share("ann", doc("shared", "secret"))
		_, err = caller.WritePermissions(s.ctx(), revoke)
		require.NoError(t, err)
		require.Nil(t, s.get("ann", "shared"))
	}

	// The other store is asked only briefly, so that it can't hold up a retraction.
	rig.Eventually(t, "an id that the other store has served is refused", func() bool {
		retract := retractions("shared")
		revoke.RequestId += "1"
		retract.RequestId = revoke.GetRequestId()
		_, err = legal.WritePermissions(s.ctx(), revoke)
		require.NoError(t, err)
		_, err = legal.RetractDocuments(s.ctx(), retract)
		return err != nil
	})
	refused(t, err, connect.CodeInvalidArgument, "request_id")
}
