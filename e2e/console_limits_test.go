package e2e

import (
	"strings"
	"testing"
)

func TestTheConsoleSaysWhatItsKeyCannotDo(t *testing.T) {
	browser := findBrowser(t)
	c, s := start(t, oneOfEach)
	s.permit("folder:marine viewer user:ana")
	b := openTab(t, browser)
	b.visit(c.URL(0) + "/console/#audit")
	b.enter("#key", strings.TrimSpace(picket(t, "key", "create", "--dir", c.Dir, "--scope", "search", "--folder", "marine", "portal")))
	b.click("#sign-in button")
	b.mentions("#key-limits .warn", "This key is confined to the folder “marine”.")
	b.mentions("#key-limits .bad", "don't allow that page")
}
