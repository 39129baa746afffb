package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/rig"
)

// signInWith opens the console with a new key that has some scopes.
func signInWith(t *testing.T, browser string, c *rig.Cluster, scopes string) tab {
	key := picket(t, "key", "create", "--dir", c.Dir, "--scope", scopes, strings.ReplaceAll(scopes, ",", "-"))
	b := openTab(t, browser)
	b.visit(c.URL(0))
	b.enter("#key", strings.TrimSpace(key))
	b.click("#sign-in button")
	b.mentions("#caller", "key:")
	return b
}

func TestAnAuditKeyPreviewsAChangeInTheConsole(t *testing.T) {
	browser := findBrowser(t)
	c, s := start(t, oneOfEach)
	s.put(doc("a", "One"), doc("b", "Two"))
	s.permit("doc:a parent folder:claims", "doc:b parent folder:claims", "folder:claims viewer user:ana",
		"group:legal member user:bo", "group:legal member user:cy")
	b := signInWith(t, browser, c, "audit")
	const withLift = " That is for a writer with the scope lift. Without it, walls, levels and revocations may stay."
	preview := func(verb, subject, relation, object string) {
		b.enter("#audit-verb", verb)
		b.enter("#audit-subject", subject)
		b.enter("#audit-relation", relation)
		b.enter("#audit-object", object)
		b.click("#ask")
	}
	b.askAuditor("Who would gain or lose by a change?", "#audit-object", "")
	b.mentions("#answer .bad", "Refused")
	preview("add", "group:legal", "viewer", "folder:claims")
	b.shows("#answer .summary", "2 users would gain 2 documents, and 0 users would lose 0 documents. Nothing was changed."+withLift)
	b.mentions("#answer tbody tr", "bo cy")
	b.shows("#answer th", "place", "documents", "people_gaining", "people_losing", "walled", "level", "first_gaining", "first_losing")
	b.screenshot()
	preview("add", "user:ana", "blocked", "doc:b")
	b.shows("#answer .summary", "0 users would gain 0 documents, and 1 user would lose 1 document. Nothing was changed."+withLift)
	preview("remove", "user:ana", "viewer", "folder:claims")
	b.mentions("#answer .summary", "1 user would lose 2 documents")
	s.put(doc("c", "Three"))
	s.permit("doc:c parent folder:closed", "folder:closed blocked user:ana")
	preview("add", "folder:claims", "parent", "doc:c")
	b.mentions("#answer .summary", "1 user would gain 1 document")
	preview("add", "group:legall", "viewer", "folder:claims")
	b.mentions("#answer .warn", "Nothing has ever named “group:legall”.")
	preview("add", "folder:claimz", "parent", "doc:a")
	b.mentions("#answer .warn", "Nothing has ever named “folder:claimz”.")
	s.sees("ana", "b", true)
	s.sees("bo", "b", false)

	t.Log("a key that may write, and not lift, is shown what its own write would do")
	b = signInWith(t, browser, c, "audit,permissions")
	b.askAuditor("Who would gain or lose by a change?", "#audit-object", "")
	preview("add", "folder:claims", "parent", "doc:c")
	b.mentions("#answer .summary", "0 users would gain 0 documents")
}

func TestHoldsArePlacedAndReadInTheConsole(t *testing.T) {
	browser := findBrowser(t)
	c, s := start(t, oneOfEach)
	const hostile = `<img/src=x/onerror=document.title="run">`
	s.put(doc("memo", "First wording "+hostile))

	b := signInWith(t, browser, c, "documents")
	b.shows("#tabs a", "Holds")
	b.enter("#hold-doc", "nothing")
	b.enter("#hold-reason", hostile)
	b.click("#place-hold")
	b.mentions("#hold-outcome .bad", "nothing")
	b.enter("#hold-doc", "memo")
	b.click("#place-hold")
	b.mentions("#hold-outcome .good", "memo is held")
	s.put(doc("memo", "Second wording"))
	s.retract("memo")

	b = signInWith(t, browser, c, "audit")
	b.click("#tab-holds")
	b.mentions("#holds .hold", "memo: "+hostile)
	b.click("#holds .versions")
	b.shows("#kept .tag", "version 1", "version 2")
	b.shows("#hold-form, #kept .version")

	b = signInWith(t, browser, c, "kept")
	b.click("#holds .versions")
	b.click("#kept .version")
	b.shows("#kept .text", "First wording "+hostile)
	b.screenshot()
	require.Equal(t, "Picket", b.eval("document.title"))
	require.Equal(t, "ReadKept", s.whoSaw("memo").Showings[0].Call)

	picket(t, "hold", "--dir", c.Dir, "memo", "--release")
	require.NoError(t, errorOf(retentionOf(s).Purge(s.ctx(), &pb.PurgeRequest{DocumentId: "memo"})))
	reopened := b.eval(`dispatchEvent(new Event("hashchange")), document.getElementById("kept").textContent`)
	require.NotContains(t, reopened, "First wording", "a view that is opened shows nothing that it has yet to confirm")
	b.mentions("#kept h2", "0 holds")
	b.shows("#holds h2", "0 holds")
	b.shows("#kept .text")
}

func TestTheConsoleShowsAnEndAndGrantsItBack(t *testing.T) {
	browser := findBrowser(t)
	c, s := start(t, oneOfEach)
	s.put(doc("a", "One"))
	s.permitUntil("doc:a viewer user:ana", time.Date(2200, 1, 2, 0, 0, 0, 0, time.UTC))
	b := signInWith(t, browser, c, "admin")
	b.enter("#explain-user", "ana")
	b.enter("#explain-doc", "a")
	b.click("#explain-form button")
	b.mentions("#explanation .until", "2200-01-02")
	b.click("#explanation .revoke")
	b.click("#confirm-yes")
	b.mentions("#explanation .verdict", "Denied")
	b.click("#change-log .undo")
	b.click("#confirm-yes")
	b.mentions("#explanation .until", "2200-01-02")

	press := func(button, user string) {
		b.enter("#subject", user)
		b.enter("#relation", "viewer")
		b.enter("#object", "doc:a")
		b.click(button)
	}
	press("#revoke", "user:ana")
	b.click("#confirm-yes")
	b.mentions("#change-log li", "Revoked user:ana")
	press("#grant", "user:ana")
	b.mentions("#confirm-text", "with no end. It had one, 2200-01-02")
	b.click("#confirm-yes")

	t.Log("a feed's end outlasts a revocation, and this one has passed")
	rows := filepath.Join(t.TempDir(), "hr.csv")
	require.NoError(t, os.WriteFile(rows, []byte("object,relation,subject,until\ndoc:a,viewer,user:carl,2020-01-01\n"), 0o600))
	picket(t, "sync", "--dir", c.Dir, "--source", "hr", rows)
	press("#revoke", "user:carl")
	b.click("#confirm-yes")
	b.mentions("#change-log li", "Revoked user:carl")
	press("#grant", "user:carl")
	b.mentions("#confirm-text", "It keeps its end, 2020-01-0")
	b.click("#confirm-yes")
	b.mentions("#change-log li", "Gives nothing, since its end has passed: user:carl")
	s.sees("carl", "a", false)
	picket(t, "revoke", "--dir", c.Dir, "doc:a", "viewer", "user:carl")
	require.Contains(t, picket(t, "grant", "--dir", c.Dir, "doc:a", "viewer", "user:carl"), "gives nothing from 2020-01-0")
}

func TestTheConsoleGrantsBackOnlyWhatGranted(t *testing.T) {
	browser := findBrowser(t)
	c, s := start(t, oneOfEach)
	s.put(doc("a", "One"))
	s.permit("doc:a viewer group:claims", "doc:b viewer user:ana", "group:claims member_walls user:ana", "group:claims member user:bo")
	b := signInWith(t, browser, c, "admin")
	for _, user := range []string{"user:bo", "user:ana"} {
		b.enter("#subject", user)
		b.enter("#relation", "member")
		b.enter("#object", "group:claims")
		b.click("#revoke")
		b.click("#confirm-yes")
		b.mentions("#change-log li", "Revoked "+user)
	}
	b.shows("#change-log .undo", "Grant back")
	b.click("#change-log .undo")
	b.click("#confirm-yes")
	b.mentions("#change-log li", "Granted user:bo")
	s.sees("bo", "a", true)
	s.sees("ana", "a", false)
}

func TestAGrantThatTheConsoleHasGivenUpUndoesNoLaterRevocation(t *testing.T) {
	browser := findBrowser(t)
	c, s := start(t, oneOfEach)
	s.put(doc("a", "One"))
	s.permit("doc:a viewer group:claims", "group:staff member user:ana")
	b := signInWith(t, browser, c, "permissions")
	grant := func(outcome string) {
		b.enter("#subject", "user:ana")
		b.enter("#relation", "member")
		b.enter("#object", "group:claims")
		b.click("#grant")
		b.click("#confirm-yes")
		b.shows("#change-log li:first-child b", outcome)
	}
	// The network keeps the write, and the page hears nothing.
	b.eval(`window.fetch = ((real) => (url, init) => {
		if (!url.endsWith("WritePermissions") || window.isMended) return real(url, init);
		window.deliver = () => real(url, {...init, signal: null});
		return Promise.reject(new TypeError());
	})(fetch)`)
	grant("Perhaps granted ")
	s.permit("-group:claims member user:ana")
	b.eval(`(await deliver()).status`)
	s.sees("ana", "a", false)

	// A grant that is made afterwards holds, though the page knew nothing of the revocation.
	b.eval(`window.isMended = true`)
	b.eval(`window.fetch = ((real, stale) => (url, init) =>
		real(url, url.endsWith("WritePermissions") && stale-- > 0 ? {...init, headers: {...init.headers, "Picket-Basis": "none"}} : init))(fetch, 3)`)
	grant("Granted ")
	s.sees("ana", "a", true)
}
