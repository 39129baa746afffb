package main

import (
	"bytes"
	"context"
	"crypto/rand"
	_ "embed"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"time"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/supervise"
)

//go:embed schema.zed
var schema string

type object = map[string]any

// spiceDB is a server of our own, with its data in memory, called over its JSON API.
type spiceDB struct {
	*supervise.Process
	url, key string
	// An object has one parent and one level. This holds them, by object and relation.
	only map[[2]string]string
	ends map[[3]string]time.Time
}

func startSpiceDB(ctx context.Context, binary string) (*spiceDB, error) {
	port, err := cluster.FreeBasePort(2)
	if err != nil {
		return nil, err
	}
	address := func(n int) string { return fmt.Sprintf("127.0.0.1:%d", port+n) }
	s := &spiceDB{url: "http://" + address(1), key: rand.Text(), only: map[[2]string]string{}, ends: map[[3]string]time.Time{}}
	cmd := exec.Command(binary, "serve", "--datastore-engine=memory", "--log-level=error",
		"--skip-release-check", "--telemetry-endpoint=", "--metrics-enabled=false",
		"--grpc-addr="+address(0), "--http-enabled", "--http-addr="+address(1), "--grpc-preshared-key="+s.key)
	cmd.Stderr = os.Stderr
	if s.Process, err = supervise.StartCommand("spicedb", cmd); err != nil {
		return nil, err
	}
	for range 100 {
		time.Sleep(200 * time.Millisecond)
		if err = s.call(ctx, "/v1/schema/write", object{"schema": schema}, new(object)); err == nil {
			break
		}
	}
	for i := 1; i < len(levels) && err == nil; i++ {
		err = s.write(ctx, "TOUCH", clearance(levels[i]), "lower", clearance(levels[i-1]))
	}
	return s, err
}

func (s *spiceDB) call(ctx context.Context, path string, request object, response any) error {
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, s.url+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	req.Header.Set("Authorization", "Bearer "+s.key)
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if body, err = io.ReadAll(resp.Body); err != nil {
		return err
	}
	if resp.StatusCode != http.StatusOK {
		return fmt.Errorf("SpiceDB %s: %s", path, body)
	}
	return json.Unmarshal(body, response)
}

func clearance(level uint32) string { return fmt.Sprint("clearance:", level) }

func reference(name string) object {
	kind, id, _ := strings.Cut(name, ":")
	return object{"objectType": kind, "objectId": id}
}

func (s *spiceDB) write(ctx context.Context, operation, resource, relation, subject string) error {
	return s.writeUntil(ctx, operation, resource, relation, subject, time.Time{})
}

// writeUntil takes the zero time for no end.
func (s *spiceDB) writeUntil(ctx context.Context, operation, resource, relation, subject string, until time.Time) error {
	who := object{"object": reference(subject)}
	switch {
	case !strings.HasPrefix(subject, "group:"), relation == "requires":
	case relation == "blocked" || relation == "ever_member":
		who["optionalRelation"] = "ever_member"
	default:
		who["optionalRelation"] = "member"
	}
	relationship := object{"resource": reference(resource), "relation": relation, "subject": who}
	if !until.IsZero() {
		relationship["optionalExpiresAt"] = until
	}
	return s.call(ctx, "/v1/relationships/write", object{"updates": []object{{"operation": "OPERATION_" + operation, "relationship": relationship}}}, new(object))
}

// relate adds or removes a relationship. SpiceDB drops an expiry that a write doesn't repeat, and Picket keeps it.
func (s *spiceDB) relate(ctx context.Context, operation string, r *picketv1.Relationship) error {
	if r.Relation == "inherit" {
		return s.write(ctx, operation, r.Object, "private", "user:*")
	}
	key := [3]string{r.Object, r.Relation, r.Subject}
	if operation == "DELETE" || r.NeverEnds {
		delete(s.ends, key)
	} else if r.Until != nil {
		s.ends[key] = r.Until.AsTime()
	}
	err := s.writeUntil(ctx, operation, r.Object, r.Relation, r.Subject, s.ends[key])
	if err == nil && r.Relation == "member" {
		err = s.write(ctx, operation, r.Object, "ever_member", r.Subject)
	}
	return err
}

// replace gives a name its one parent or level, and takes the last one away.
func (s *spiceDB) replace(ctx context.Context, name, relation, value string) error {
	write := func(operation, value string) error {
		if strings.HasPrefix(name, "user:") {
			return s.write(ctx, operation, value, "holder", name)
		}
		return s.write(ctx, operation, name, relation, value)
	}
	key := [2]string{name, relation}
	if old := s.only[key]; old != "" {
		if err := write("DELETE", old); err != nil {
			return err
		}
	}
	s.only[key] = value
	return write("TOUCH", value)
}

// apply makes the same change as Picket's.
func (s *spiceDB) apply(ctx context.Context, c *picketv1.PermissionChange) error {
	switch add, remove := c.GetAdd(), c.GetRemove(); {
	case add.GetRelation() == "parent":
		return s.replace(ctx, add.Object, "parent", add.Subject)
	case add != nil:
		return s.relate(ctx, "TOUCH", add)
	case remove != nil:
		return s.relate(ctx, "DELETE", remove)
	case c.GetSuspend() != "":
		return s.write(ctx, "TOUCH", company, "suspended", c.GetSuspend())
	case c.GetResume() != "":
		return s.write(ctx, "DELETE", company, "suspended", c.GetResume())
	}
	return s.replace(ctx, c.GetSetLevel().Object, "level", clearance(c.GetSetLevel().GetLevel()))
}

// check says, fully consistently, on which documents the user has a permission.
func (s *spiceDB) check(ctx context.Context, user, permission string, docs []string) (map[string]bool, error) {
	var items []object
	for _, doc := range docs {
		items = append(items, object{"resource": reference(doc), "permission": permission, "subject": object{"object": reference(user)}})
	}
	var response struct {
		Pairs []struct {
			Request struct{ Resource struct{ ObjectID string } }
			Item    struct{ Permissionship string }
			Error   object
		}
	}
	if err := s.call(ctx, "/v1/permissions/checkbulk", object{"consistency": object{"fullyConsistent": true}, "items": items}, &response); err != nil {
		return nil, err
	}
	has := map[string]bool{}
	for _, pair := range response.Pairs {
		if pair.Error != nil {
			return nil, fmt.Errorf("SpiceDB: %v", pair.Error)
		}
		has["doc:"+pair.Request.Resource.ObjectID] = pair.Item.Permissionship == "PERMISSIONSHIP_HAS_PERMISSION"
	}
	if len(has) != len(docs) {
		return nil, fmt.Errorf("SpiceDB answered %d of %d checks", len(has), len(docs))
	}
	return has, nil
}
