package e2e

import (
	"encoding/csv"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

var oneOfEach = rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 1}}

func consoleLink(t *testing.T, c *rig.Cluster) string {
	return strings.TrimSpace(picket(t, "console", "--dir", c.Dir))
}

// askAuditor fills in one field of a question on the Audit page, and asks it.
func (b tab) askAuditor(question, field, value string) {
	b.t.Helper()
	b.click("#tab-audit")
	b.enter("#question", question)
	b.eval(`document.querySelector("#question").dispatchEvent(new Event("input", {bubbles: true}))`)
	b.enter(field, value)
	b.click("#ask")
}

// download returns the name and the text of the Audit page's file.
func (b tab) download() (name, text string) {
	b.t.Helper()
	b.eval(`window.saved = new Promise((resolve) => {
		let file;
		URL.createObjectURL = (blob) => (file = blob, "#audit");
		HTMLAnchorElement.prototype.click = async function () { resolve(this.download + "\n" + await file.text()) };
	})`)
	b.click(".download")
	name, text, _ = strings.Cut(b.eval(`await saved`), "\n")
	return name, text
}

func TestTheConsoleWarnsOfTimeThatAStoreHasLost(t *testing.T) {
	browser := findBrowser(t)
	c, _ := start(t, oneOfEach)
	loseWithdrawal(t, c, cluster.Permissions)
	c.Start(c.All()...)
	awaitHeld(t, c, 0)
	mustRun(t, "release", "--accept-gap", "--dir", c.Dir)
	c.WaitReady()
	const warning = "permission store went back, and lost any changes made between"
	_, err := rig.Run(t, "audit", "changes", "--dir", c.Dir)
	require.ErrorContains(t, err, warning)

	b := openTab(t, browser)
	b.visit(consoleLink(t, c))
	b.askAuditor("Who changed what?", "#audit-name", "doc:d")
	b.mentions("#answer .warn", warning)
	name, text := b.download()
	require.Contains(t, name, "incomplete")
	require.Contains(t, text, warning)
}

func TestTheConsoleReportsWhatHappened(t *testing.T) {
	browser := findBrowser(t)
	c, admin := start(t, oneOfEach)
	for _, id := range each(3, "claim%d") {
		claim := doc(id, "flood damage", "a survey")
		claim.Metadata = map[string]string{"broker": "Aldous", "state": "open"}
		admin.put(claim)
		admin.permit("doc:" + id + " parent folder:claims")
	}
	admin.permit("group:claims member user:ana", "folder:claims viewer group:claims", "doc:other viewer user:ben")
	searchKey := strings.TrimSpace(picket(t, "key", "create", "--dir", c.Dir, "--scope", "search", "clerk"))
	c.WaitReady()
	opened := openTab(t, browser)
	run := func(name string, test func(t *testing.T, b tab)) {
		t.Run(name, func(t *testing.T) {
			c.WaitReady()
			b := tab{t, opened.ctx}
			b.do(chromedp.EmulateViewport(1300, 900))
			b.visit(consoleLink(t, c) + "&user=ana&q=flood")
			b.mentions("#summary", " results")
			test(t, b)
			b.screenshot()
		})
	}
	revoke := func(b tab, subject, relation, object string) {
		b.enter("#subject", subject)
		b.enter("#relation", relation)
		b.enter("#object", object)
		b.click("#revoke")
		b.click("#confirm-yes")
	}
	addChips := func(b tab) {
		b.click(".result button.tag")
		b.click(".result button.tag + button.tag")
		b.shows("#filters button", "broker is Aldous ×", "state is open ×")
		b.mentions("#summary", " results")
	}

	run("a revocation that leaves access", func(t *testing.T, b tab) {
		const still = "user:ana can still read doc:claim0, through:group:claims as viewer of folder:claims"
		revoke(b, "user:ana", "viewer", "doc:claim0")
		b.shows("#change-log b", "Nothing to revoke: ")
		b.mentions(".still", still)
		b.shows(".undo")

		admin.in(t).permit("doc:claim0 viewer user:ana")
		revoke(b, "user:ana", "viewer", "doc:claim0")
		b.shows("#change-log b", "Revoked ", "Nothing to revoke: ")
		b.mentions("#change-log li:first-child .still", still)

		admin.in(t).permit("group:all member group:claims")
		revoke(b, "user:ana", "member", "group:all")
		b.mentions(".still", "user:ana is still in group:all, through:group:claims as member of group:all")

		revoke(b, "user:ben", "viewer", "doc:claim0")
		b.mentions("#change-log li:first-child", "Nothing to revoke: user:ben")
		b.shows("#change-log li:first-child .still")
		b.enter("#subject", "group:claims")
		b.enter("#object", "folder:claims")
		b.click("#grant")
		b.click("#confirm-yes")
		b.shows("#change-log li:first-child b", "Already granted: ")
	})

	run("a search under a misspelt name", func(_ *testing.T, b tab) {
		for _, slip := range [][2]string{{"ana ", "“user:ana”?"}, {"Ana", "“user:ana”?"}, {"user:ana", "“ana”, without its type?"}} {
			typed, hint := slip[0], slip[1]
			b.enter("#user", typed)
			b.click("#search")
			b.shows("#results p", "Nothing has ever named “user:"+typed+"”. Did you mean "+hint)
		}
		b.enter("#user", "ben")
		b.click("#search")
		b.shows("#results p", "Nothing that “ben” may see matches.")
		b.click("#filtering summary")
		b.enter("#folder", "Claims")
		b.click("#add-folder")
		b.mentions("#results", "Did you mean “folder:claims”?")

		b.click("#sign-out")
		b.enter("#key", searchKey)
		b.click("#sign-in button")
		b.enter("#user", "Ana")
		b.enter("#query", "flood")
		b.click("#search")
		b.mentions("#results", "This key can't check that the name exists")
	})

	run("another user", func(t *testing.T, b tab) {
		addChips(b)
		b.click(".why")
		b.shows(".verdict b", "Allowed")
		b.eval(`document.querySelector("#user").select()`)
		b.do(chromedp.KeyEvent("b"))
		left := b.eval(`document.querySelector("#view-search").textContent + [...document.querySelectorAll("input")].map((e) => e.value) +
			JSON.stringify({...sessionStorage, "picket.key": ""})`)
		require.NotRegexp(t, `\bana\b|Aldous|broker|claim\d|damage|Allowed`, left)
	})

	run("another credential's link at a paused gateway", func(t *testing.T, b tab) {
		link := consoleLink(t, c)
		func() {
			c.Pause("gateway-0")
			defer c.Resume("gateway-0")
			require.Equal(t, "Signing in…", b.eval(`await new Promise((resolve) => {
				addEventListener("hashchange", () => resolve(document.body.textContent));
				location.href = `+quoted(link)+`;
			})`))
		}()
		b.shows("#caller", "admin")
	})

	run("a double click", func(_ *testing.T, b tab) {
		addChips(b)
		b.doubleClick("#filters button")
		b.mentions("#summary", " results")
		b.shows("#filters button", "state is open ×")
	})

	run("the focus on a narrow screen", func(t *testing.T, b tab) {
		b.do(chromedp.EmulateViewport(380, 640))
		b.eval(`document.querySelector(".why").focus()`)
		b.do(chromedp.KeyEvent("\r"))
		b.shows(".verdict b", "Allowed")
		b.do(chromedp.KeyEvent("\t"))
		require.Equal(t, "true", b.eval(`document.activeElement.matches("#explanation button")`))
		require.Equal(t, "true", b.eval(`document.documentElement.scrollWidth <= innerWidth`))
	})

	run("the audit's files are the commands'", func(t *testing.T, b tab) {
		picket(t, "hold", "--dir", c.Dir, "claim1", "--reason", "=matter 7")
		parse := func(text string) [][]string {
			rows, err := csv.NewReader(strings.NewReader(text)).ReadAll()
			require.NoError(t, err)
			require.Greater(t, len(rows), 1)
			return rows
		}
		for _, q := range []struct{ question, field, value, command, file string }{
			{"Who may see a document?", "#audit-doc", "claim1", "who-can --doc claim1", "who-can_doc-claim1"},
			{"What may a user see?", "#audit-user", "ana", "can-see --user ana", "can-see_user-ana"},
			{"Who changed what?", "#audit-name", "doc:claim1", "audit changes doc:claim1", `changes_doc-claim1_since-[\d-]+`},
			{"What is on legal hold?", "#question", "What is on legal hold?", "audit kept", "holds"},
			{"Who was shown what?", "#audit-user", "ana", "audit who --all --user ana", `who_doc-claim1_user-ana_since-[\d-]+`},
		} {
			b.askAuditor(q.question, q.field, q.value)
			name, text := b.download()
			require.Regexp(t, "^"+q.file+`_20\d\d-\d\d-\d\dT\d{6}Z_picket-audit\.csv$`, name)
			args := append(strings.Fields(q.command), "--csv", "--dir", c.Dir)
			if q.question == "Who was shown what?" {
				args = append(args, "--doc", "claim1") // the field keeps the first question's
			}
			printed := parse(picket(t, args...))
			require.Equal(t, printed, parse(text))
			b.shows("#answer th", printed[0]...)
		}
		b.mentions("#answer .count", "for doc:claim1 and user:ana, since 20")
	})

	run("an audit that takes 18 s", func(t *testing.T, b tab) {
		b.eval(`window.fetch = ((real) => async (url, init) => {
			if (url.endsWith("WhoCan")) await new Promise((resolve) => setTimeout(resolve, 18_000));
			return real(url, init);
		})(fetch)`)
		b.askAuditor("Who may see a document?", "#audit-doc", "claim1")
		b.shows("#answer td", "ana")
	})

	run("opening a result that has gone", func(t *testing.T, b tab) {
		// The page's own repeats, each minute, must not be what clears the list.
		b.eval(`window.setTimeout = ((real) => (run, ms, ...rest) => real(run, ms === 60_000 ? 1e9 : ms, ...rest))(setTimeout)`)
		b.click("#search")
		b.shows(".result h3", each(3, "claim%d")...)
		admin.in(t).permit("doc:claim0 blocked user:ana")
		b.click(".open")
		b.shows(".gone .id", "claim0")
		b.click("#reader-close")
		admin.in(t).strike("claim1", 0)
		b.click(".open")
		b.mentions("#reader-text", "has been retracted")
		b.shows(".result:has(.text mark) h3", "claim2")
	})
}

// A providerFront stands before a provider, to record the prompts that it is asked for and to make it fail.
type providerFront struct {
	*provider
	prompt, broken atomic.Value
}

func (f *providerFront) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == "/auth" {
		f.prompt.Store(r.URL.Query().Get("prompt"))
	}
	switch f.broken.Load() {
	case "fails " + r.URL.Path:
		w.Header().Set("Access-Control-Allow-Origin", "*")
		http.Error(w, "<h1>Bad gateway</h1>", http.StatusBadGateway)
	case "hangs " + r.URL.Path:
		_ = r.ParseForm() // the server notices that a caller has gone only once it has read the body
		<-r.Context().Done()
	default:
		f.provider.ServeHTTP(w, r)
	}
}

func TestStaffSignOutOfTheConsoleAndPastAFailingProvider(t *testing.T) {
	browser := findBrowser(t)
	c, _ := start(t, oneOfEach)
	front := &providerFront{}
	server := httptest.NewUnstartedServer(front)
	front.provider = newProvider("http://" + server.Listener.Addr().String())
	server.Start()
	t.Cleanup(server.Close)
	picket(t, "sign-in", "--dir", c.Dir, "--issuer", server.URL, "--audience", "console")
	b := openTab(t, browser)
	signIn := func(user string) {
		b.click("#log-in")
		b.enter("#username", user)
		b.enter("#password", password)
		b.click("button[type=submit]")
	}

	front.broken.Store("fails /.well-known/openid-configuration")
	c.Stop("gateway-0") // it forgets the provider
	c.Start("gateway-0")
	c.WaitReady()
	b.visit(c.URL(0))
	b.mentions("#log-in-state", "doesn't answer")

	front.broken.Store("")
	signIn("ana")
	b.shows("#caller", "staff:ana")
	require.Empty(t, front.prompt.Load())
	b.click("#sign-out")
	b.shows("#sign-in h2", "Sign in")
	b.eval(`sessionStorage.clear()`) // as in a new tab

	front.broken.Store("fails /oauth/token")
	signIn("ben")
	b.mentions("#sign-in-error", "the provider gave no token (HTTP 502)")
	front.broken.Store("hangs /oauth/token")
	signIn("ben")
	b.shows("body > p a", "Cancel")
	b.mentions("#sign-in-error", "the provider doesn't answer")

	front.broken.Store("")
	signIn("ben")
	b.shows("#caller", "staff:ben")
	require.Equal(t, "login", front.prompt.Load(), "the provider must be made to ask, until somebody has signed in")
	require.Equal(t, "0", b.eval("localStorage.length"))
}
