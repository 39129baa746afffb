package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func TestTheConsoleSaysOnlyWhatIsTrue(t *testing.T) {
	browser := findBrowser(t)
	c, admin := start(t, rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 2}})
	for i, state := range []string{"open", "closed", "void"} {
		claim := doc(fmt.Sprint("claim", i), "flood damage")
		claim.Metadata = map[string]string{"state": state}
		admin.share("ana", claim)
	}
	admin.permit("group:conflicted member user:bo", "doc:claim0 blocked group:conflicted")
	c.WaitReady()
	opened := openTab(t, browser)
	var here, other string // the page's gateway, and the second
	run := func(name string, test func(t *testing.T, b tab)) {
		t.Run(name, func(t *testing.T) {
			c.WaitReady()
			b := tab{t, opened.ctx}
			b.visit(strings.TrimSpace(picket(t, "console", "--dir", c.Dir)) + "&user=ana&q=flood")
			b.mentions("#summary", "3 results")
			if here, other = "gateway-0", "gateway-1"; b.eval("location.origin") != c.URL(0) {
				here, other = other, here
			}
			test(t, b)
		})
	}
	exclude := func(b tab, key, value string) {
		b.eval(`document.querySelector("#filtering").open = true`)
		b.enter("#filter-key", key)
		b.enter("#filter-test", "is not")
		b.enter("#filter-value", value)
		b.click("#add-filter")
	}

	run("a download that is incomplete", func(t *testing.T, b tab) {
		c.Pause(other)
		defer c.Resume(other)
		b.askAuditor("Who was shown what?", "#audit-user", "ana")
		b.mentions("#answer .warn", "This may be incomplete")
		b.eval(`URL.createObjectURL = (blob) => (blob.text().then((text) => document.querySelector("h1").append(text)), "#audit")`)
		b.eval(`HTMLAnchorElement.prototype.click = function () { document.querySelector("h1").append(this.download) }`)
		b.click(".download")
		b.mentions("h1", `"claim0"`)
		saved := b.eval(`document.querySelector("h1").textContent`)
		require.Contains(t, saved, "This may be incomplete")
		require.Contains(t, saved, "picket-audit-incomplete.csv")
	})

	run("signing out at a paused gateway", func(t *testing.T, b tab) {
		func() {
			c.Pause(here)
			defer c.Resume(here)
			require.NotContains(t, b.eval(`(document.querySelector("#sign-out").click(), document.body.textContent)`), "flood damage")
		}()
		b.shows("#sign-in h2", "Sign in")
	})

	run("a reload in an outage", func(t *testing.T, b tab) {
		key := strings.TrimSpace(picket(t, "key", "create", "--dir", c.Dir, "--scope", "search", "clerk"))
		b.eval(`sessionStorage.setItem("picket.key", ` + quoted(key) + `)`)
		c.Stop("permissions-0")
		func() {
			defer c.Start("permissions-0")
			b.do(chromedp.Reload())
			b.mentions("main", "Refused")
			require.Equal(t, "false true", b.eval(`["#sign-in", "#sign-out"].map((s) => document.querySelector(s).checkVisibility()).join(" ")`))
		}()
		b.shows("#caller", "key:clerk")
		b.shows("#session-error p")
	})

	run("a membership that brings a wall", func(t *testing.T, b tab) {
		b.enter("#subject", "user:ana")
		b.enter("#relation", "member")
		b.enter("#object", "group:conflicted")
		b.click("#grant")
		b.mentions("#confirm-effect", "would gain")
		require.Contains(t, b.eval(`document.querySelector("#confirm-effect").textContent`), "1 user would lose 1 document")
	})

	run("a filter beside an empty search", func(t *testing.T, b tab) {
		b.enter("#query", "")
		exclude(b, "state", "void")
		b.mentions("#summary", "2 results") // the filter alone lists documents, where the last search had three results
		b.shows(".result h3", "claim0", "claim1")
		require.NotContains(t, b.eval(`document.querySelector("#results").textContent`), "void")

		b.click("#filters button") // without the filter nothing is asked, so nothing may stay
		b.mentions("#results", "A search shows")
		require.Empty(t, b.eval(`document.querySelector("#summary").textContent`))
	})

	run("filters that meet", func(t *testing.T, b tab) {
		exclude(b, "  ", "void")
		require.Empty(t, b.eval(`document.querySelector("#filters").textContent`))
		exclude(b, "state", "void")
		exclude(b, "state", "closed")
		b.shows(".result h3", "claim0")
	})

	run("a cluster that can't be seen", func(t *testing.T, b tab) {
		b.click("#tab-cluster")
		b.mentions("#health", "All 5 nodes")
		c.Stop("index-0-0")
		b.mentions("#health", "shard 0 has no ready replica")
		c.Pause(here)
		func() {
			defer c.Start("index-0-0")
			defer c.Resume(here)
			b.mentions("#cluster-error", "Waiting for the gateway")
			require.Equal(t, "0 0", b.eval(`["#cluster .node.good", "#earlier li"].map((s) => document.querySelectorAll(s).length).join(" ")`))
		}()
		b.mentions("#earlier", "shard 0 has no ready replica")
	})

	run("a browser with a wrong clock", func(t *testing.T, b tab) {
		b.eval(`Date.now = () => Date.UTC(2200, 0)`)
		b.askAuditor("Who may see a document?", "#audit-doc", "claim1")
		b.mentions("#answer .count", "1 row as of")
		require.NotContains(t, b.eval(`document.querySelector("#answer .count").textContent`), "2200-")
	})

	run("links after the results have shifted", func(t *testing.T, b tab) {
		admin := admin.in(t)
		linked := func(id, text string) *pb.Document {
			return with(doc(id, text), func(d *pb.Document) { d.Metadata = map[string]string{"url": "https://dms.example/" + id} })
		}
		admin.search(everything("ana"), admin.share("ana", linked("first", "hail"), linked("second", "hail and other weather"))...)
		b.visit(strings.TrimSpace(picket(t, "console", "--dir", c.Dir)) + "&user=ana&q=hail")
		b.shows(".result a", "https://dms.example/first", "https://dms.example/second")
		admin.retract("first")
		b.shows(".result a", "https://dms.example/second")
		require.Equal(t, "https://dms.example/second", b.eval(`document.querySelector(".result a").href`))
		admin.retract("second")
	})

	run("a name that becomes known", func(t *testing.T, b tab) {
		b.enter("#explain-user", "newcomer")
		b.enter("#explain-doc", "claim1")
		b.click("#explain")
		b.mentions("#explanation", "Nothing has ever named")
		admin.in(t).permit("doc:claim2 viewer user:newcomer")
		b.shows("#explanation .warn")
	})

	run("exactly a thousand changes", func(t *testing.T, b tab) {
		var grants []*pb.PermissionChange
		for _, user := range each(1000, "user:u%d") {
			grants = append(grants, changes("folder:wide viewer "+user).GetChanges()...)
		}
		require.NoError(t, errorOf(admin.WritePermissions(admin.ctx(), &pb.WritePermissionsRequest{Changes: grants})))
		b.askAuditor("Who changed what?", "#audit-name", "folder:wide")
		b.mentions("#answer .count", "1,000 rows")
		b.shows("#answer .count b", "1,000 rows")
	})
}
