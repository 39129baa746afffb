package load

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"path/filepath"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/chaos/command"
	"larkmoor.example/picket/internal/lab/chaos/history"
)

// member is a case whose user and group come from a directory, by SCIM.
type member struct {
	*testCase
	// These are the directory's ids.
	userID, groupID string
}

// Provision has a directory add a user to a group. It then removes the user in some way, or renames them after
// somebody has restricted them.
func (l *Load) Provision(r *rand.Rand, picket command.Runner) error {
	m := &member{testCase: l.newTrial(history.Directory)}
	m.userID = l.scimCreate("/Users", object{"userName": m.reader, "active": true})
	m.groupID = l.scimCreate("/Groups", m.groupWith(m.name, m.userID))
	l.must(m.put())
	var err error
	switch r.IntN(4) {
	case 0:
		err = l.renameAndFeed(r, picket, m)
	case 1:
		l.admit(m.testCase, relate(m.doc(), "viewer", m.group()))
		l.renameRestricted(r, m)
	default:
		l.admit(m.testCase, relate(m.doc(), "viewer", m.group()))
		l.deprovision(r, m)
	}
	l.watch(m.testCase)
	return err
}

func (m *member) groupWith(name string, ids ...string) object {
	var members []object // null, if there are none
	for _, id := range ids {
		members = append(members, object{"value": id})
	}
	return object{"displayName": name, "members": members}
}

func patch(op, path string, value any) object {
	return object{"Operations": []object{{"op": op, "path": path, "value": value}}}
}

// deprovision ends a member's access. That has to hold even if the rest of the request is refused.
func (l *Load) deprovision(r *rand.Rand, m *member) {
	user, group, taken := "/Users/"+m.userID, "/Groups/"+m.groupID, m.name+".other"
	colleague := l.scimCreate("/Users", object{"userName": taken})
	l.scimCreate("/Groups", m.groupWith(taken))
	if r.IntN(3) == 0 {
		l.scim(http.MethodPatch, group, patch("replace", "displayName", m.name+".renamed"))
	}
	request := oneOf(r, []struct {
		method, path string
		body         object
	}{
		{http.MethodPatch, group, patch("remove", "members", []object{{"value": m.userID}})},
		{http.MethodPatch, group, patch("remove", fmt.Sprintf("members[value eq %q]", m.userID), nil)},
		{http.MethodPut, group, m.groupWith(m.name, colleague)},
		{http.MethodPut, group, m.groupWith(m.name)},
		{http.MethodPut, group, m.groupWith(taken, colleague)},
		{http.MethodDelete, group, nil},
		{http.MethodPatch, user, patch("replace", "active", false)},
		{http.MethodPut, user, object{"userName": taken, "active": false}},
		{http.MethodDelete, user, nil},
	})
	if status, _ := l.scim(request.method, request.path, request.body); status != 0 {
		how := history.Outcome{Message: fmt.Sprint(request, ", answered with ", status)}
		l.note(history.Restricted, how, history.Case{Name: m.name, Lasting: true})
	}
}

// renameRestricted has the directory rename a user whom a person has restricted, and then repeat all that it knows.
func (l *Load) renameRestricted(r *rand.Rand, m *member) {
	restriction := oneOf(r, []*picketv1.PermissionChange{remove(m.membership()), add(m.wall()), suspend(m.reader)})
	l.restrict(m.testCase, byHand(restriction), true)
	l.rename(m)
	l.look(m.testCase)
	l.scim(http.MethodPut, "/Users/"+m.userID, object{"userName": m.reader, "active": true})
	l.scim(http.MethodPut, "/Groups/"+m.groupID, m.groupWith(m.name, m.userID))
}

// renameAndFeed has a person revoke what a feed gave. After a rename, the feed has the same rows with the new name.
func (l *Load) renameAndFeed(r *rand.Rand, picket command.Runner, m *member) error {
	path := filepath.Join(feedsDir(picket), m.name+".csv")
	sync := func() error {
		rows := fmt.Sprintf("%s\n%s,level,2\n%s,level,2\n", csvRow(m.grant()), m.user(), m.doc())
		if err := writeFile(path, rows); err != nil {
			return err
		}
		return picket.Insist(l.ctx, r, nil, "sync", "--source", m.name, path)
	}
	if err := sync(); err != nil {
		return err
	}
	l.admit(m.testCase)
	l.restrict(m.testCase, byHand(oneOf(r, []*picketv1.PermissionChange{remove(m.grant()), setLevel(m.user(), 1)})), true)
	l.rename(m)
	return sync()
}

func (l *Load) rename(m *member) {
	m.reader += ".renamed"
	l.scimOK(http.MethodPatch, "/Users/"+m.userID, patch("replace", "userName", m.reader))
}

// scim repeats a request, as a directory does, until it is applied or refused for good. The status is 0 if the run ends first.
func (l *Load) scim(method, path string, body object) (status int, answer scimAnswer) {
	err := l.repeatUntil(func() bool {
		answer = scimAnswer{}
		status = l.pick("").callJSON(l.ctx, l.admin.Load(), method, "/scim/v2"+path, body, &answer)
		// The admin key may be in the middle of a rotation.
		passing := status == 0 || status == http.StatusUnauthorized || status == http.StatusTooManyRequests
		return !passing && status < http.StatusInternalServerError
	})
	if err != nil {
		return 0, answer
	}
	return status, answer
}

type scimAnswer struct {
	ID, Detail string
	Resources  []struct{ ID string }
}

// scimOK is for a request that has no cause to fail.
func (l *Load) scimOK(method, path string, body object) scimAnswer {
	status, answer := l.scim(method, path, body)
	if status >= http.StatusBadRequest {
		l.recorder.Note(history.Surprise, fmt.Sprintf("%s %s %v got %d: %s", method, path, body, status, answer.Detail))
	}
	return answer
}

// scimCreate returns the id of a new user or group. If an attempt went through unanswered, it finds that one and finishes it.
func (l *Load) scimCreate(path string, body object) string {
	status, made := l.scim(http.MethodPost, path, body)
	if status != http.StatusConflict {
		return made.ID
	}
	attribute := map[string]string{"/Users": "userName", "/Groups": "displayName"}[path]
	filter := url.Values{"filter": {fmt.Sprintf("%s eq %q", attribute, body[attribute])}}
	for _, found := range l.scimOK(http.MethodGet, path+"?"+filter.Encode(), nil).Resources {
		made = l.scimOK(http.MethodPut, path+"/"+found.ID, body)
	}
	return made.ID
}
