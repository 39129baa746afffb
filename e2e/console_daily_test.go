package e2e

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func TestConsoleInDailyUse(t *testing.T) {
	browser := findBrowser(t)
	c, admin := start(t, rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 1}})
	for i, id := range each(7, "claim%d") {
		claim := doc(id, "The insured reports", "flood damage to the cellar", "and asks for a survey")
		claim.Metadata = map[string]string{"amount": fmt.Sprint(1000 * i), "state": []string{"open", "closed"}[i%2]}
		admin.put(claim)
		admin.permit("doc:" + id + " parent folder:" + []string{"north", "south"}[i/5])
	}
	admin.permit("group:claims member user:ana", "group:claims member user:=ben", "folder:north viewer group:claims", "folder:south viewer user:ana")
	c.WaitReady()
	opened := openTab(t, browser)
	run := func(name string, test func(t *testing.T, b tab)) {
		t.Run(name, func(t *testing.T) {
			b := tab{t, opened.ctx}
			b.do(chromedp.EmulateViewport(1366, 650))
			b.visit(strings.TrimSpace(picket(t, "console", "--dir", c.Dir)) + "&user=ana&q=flood")
			b.mentions("#summary", "7 results")
			test(t, b)
		})
	}

	run("pages, filters, the whole document and a reload", func(_ *testing.T, b tab) {
		b.enter("#limit", "5")
		b.click("#search")
		b.click(".next")
		b.mentions("#summary", "2 results")
		b.click(".previous")
		b.mentions("#summary", "5 results")
		b.click("#filtering summary")
		b.enter("#filter-key", "amount")
		b.enter("#filter-test", "from")
		b.enter("#filter-value", "4000")
		b.click("#add-filter")
		b.mentions("#summary", "3 results")
		b.enter("#folder", "north")
		b.click("#add-folder")
		b.shows(".result h3", "claim4")
		b.do(chromedp.Reload())
		b.shows(".result h3", "claim4")
		b.click(".open")
		b.shows("#reader-text p", "The insured reports", "flood damage to the cellar", "and asks for a survey")
		b.shows("#reader mark", "flood")
		b.click("#reader-close")
		b.click("#filters button")
		b.mentions("#summary", "5 results")
		b.click(".result button.tag")
		b.mentions("#summary", "1 result ")
	})

	run("only an address on the web is a link", func(t *testing.T, b tab) {
		for id, url := range map[string]string{"web": "https://dms.example/a.pdf", "script": "javascript:document.title='run'//https://"} {
			linked := doc(id, "hailstorm")
			linked.Metadata = map[string]string{"url": url}
			admin.in(t).share("ana", linked)
		}
		c.WaitReady()
		b.visit(strings.TrimSpace(picket(t, "console", "--dir", c.Dir)) + "&user=ana&q=hailstorm")
		b.mentions("#summary", "2 results")
		require.Equal(t, "2", b.eval(`document.querySelectorAll(".original").length`))
		b.shows(".original a", "https://dms.example/a.pdf")
	})

	run("a revocation elsewhere changes the verdict, and repeats keep the focus", func(t *testing.T, b tab) {
		b.click("#watch")
		b.click(".why")
		b.shows(".verdict b", "Allowed")
		b.eval(`(window.focused = document.querySelector(".result .open")).focus()`)
		admin.in(t).permit("suspend user:ana", "resume user:ana")
		b.mentions("#summary .snapshot", fmt.Sprint("permissions ", admin.in(t).decode(admin.in(t).search(everything("ana")).GetSnapshot()).GetPermissionRevision()))
		require.Equal(t, "true", b.eval(`document.activeElement === focused`))
		b.click("#watch")
		admin.in(t).permit("suspend user:ana")
		b.shows(".verdict b", "Denied")
		b.shows(".result")
		admin.in(t).permit("resume user:ana")

		b.enter("#explain-user", "ana ")
		b.click("#explain")
		b.mentions("#explanation", "Did you mean “user:ana”?")
	})

	run("a paused gateway leaves no old answer and no green light", func(t *testing.T, b tab) {
		first := b.eval(`document.querySelector("#summary time").textContent`)
		b.click(".why")
		b.shows("#tab-cluster.good", "Cluster")
		b.shows(".verdict b", "Allowed")
		// A verdict repeats the search, and a repeat that the pause caught would rightly take the results down.
		b.await("#summary time", []string{"a later time"}, func(times []string) bool { return len(times) == 1 && times[0] != first })
		c.Pause("gateway-0")
		b.mentions("#explanation", "Waiting for the gateway")
		b.mentions(".result h3", "claim")
		b.enter("#user", "cleo")
		require.Equal(t, "0", b.eval(`(document.querySelector("#search").click(), document.querySelectorAll(".result").length)`))
		b.click("#tab-cluster")
		b.mentions("#cluster-error", "Waiting for the gateway")
		b.shows("#health .good, #tab-cluster.good")
		c.Resume("gateway-0")
		b.mentions("#health", "All 4 nodes")
		b.mentions("#earlier", "Waiting for the gateway")
	})

	run("a revocation whose replies are lost can be undone", func(t *testing.T, b tab) {
		b.eval(`window.fetch = ((real) => async (url, init) => {
			const reply = await real(url, init);
			if (url.endsWith("WritePermissions") && init.body.includes("remove") && !window.isMended) throw new TypeError();
			return reply;
		})(fetch)`)
		b.enter("#subject", "group:claims")
		b.enter("#object", "folder:north")
		b.click("#revoke")
		b.mentions("#confirm-effect", "2 users would lose 5 documents")
		b.click("#confirm-yes")
		b.shows("#change-log b", "Perhaps revoked ")
		b.click(".again")
		b.click("#confirm-yes")
		b.shows("#change-log b", "Perhaps revoked ", "Perhaps revoked ")
		b.mentions("#summary", "2 results")
		require.Equal(t, "true", b.eval(`(({top, bottom}) => top >= 0 && bottom <= innerHeight)(document.querySelector(".undo").getBoundingClientRect())`))
		b.click(".undo:not(.again)")
		b.click("#confirm-yes")
		b.mentions("#change-error .bad", "doesn't answer") // so nothing says whether the grant had an end
		b.mentions("#summary", "2 results")
		b.eval(`String(window.isMended = true)`)
		b.click(".undo:not(.again)")
		b.click("#confirm-yes")
		b.mentions("#summary", "7 results")
	})

	run("an auditor's questions", func(t *testing.T, b tab) {
		picket(t, "hold", "--dir", c.Dir, "claim1", "--reason", "matter 7")
		b.askAuditor("Who may see a document?", "#audit-doc", "claim1")
		b.shows("#answer td", "=ben", "ana")
		b.askAuditor("What may a user see?", "#audit-user", "=ben")
		b.shows("#answer td:first-child", each(5, "claim%d")...)
		b.askAuditor("What may a user see?", "#audit-user", "Ana")
		b.mentions("#answer", "Did you mean “user:ana”?")
		b.askAuditor("Who was shown what?", "#audit-user", "ana")
		row := regexp.MustCompile(`anaadminSearch1.*claim1$`)
		b.await("#answer tr", []string{row.String()}, func(rows []string) bool { return slices.ContainsFunc(rows, row.MatchString) })
		b.askAuditor("Who changed what?", "#audit-name", "folder:south")
		b.mentions("#answer tr", "admingrantedfolder:southuser:ana")
		b.askAuditor("What is on legal hold?", "#question", "What is on legal hold?")
		b.mentions("#answer td", "matter 7")
		require.Equal(t, `"'=ben","a ""b"""`+"\r\n", b.eval(`(await import("./audit.js")).csv([["=ben", 'a "b"']])`))
	})

	run("staff sign in at their provider", func(t *testing.T, b tab) {
		server, _ := serveProvider(t)
		picket(t, "sign-in", "--dir", c.Dir, "--issuer", server.URL, "--audience", "console")
		rig.Eventually(t, "the gateway has heard of the provider", func() bool { return isServed(c.URL(0) + "/console/provider") })
		b.visit(c.URL(0) + "/console/login.html?code=forged&state=forged")
		b.mentions("#sign-in-error", "not begun in this tab")
		b.click("#log-in")
		b.enter("#username", "ana")
		b.enter("#password", password)
		b.click("button[type=submit]")
		b.shows("#caller", "staff:ana")
		b.enter("#query", "flood")
		b.click("#search")
		b.mentions("#summary", "7 results")
	})
}

func isServed(url string) bool { return browser{http.DefaultClient, url}.status("") == http.StatusOK }
