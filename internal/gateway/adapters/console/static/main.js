// Signs in, and shows the parts of the page that the credential may use. The gateway enforces the scopes.

import { explain, startAccess } from "./access.js";
import { call, endSession, hasKey, hasToken, may, provider, redeem, reload, setKey, signOut, staffSignedOut, Unanswered, whySignedOut } from "./api.js";
import { startAudit } from "./audit.js";
import { startChanges } from "./changes.js";
import { startCluster } from "./cluster.js";
import { byId, el, failure, field, fill, ignoreSecondClicks, onSubmit } from "./dom.js";
import { startHolds } from "./holds.js";
import { startReview } from "./review.js";
import { startSearch } from "./search.js";
import { startSynonyms } from "./synonyms.js";

const retryMs = 1000;

/** @param {URLSearchParams} link */
const signsIn = (link) => link.has("code") || link.has("key");

/** Signs in with the address's code. A link without a credential of its own can make no call with the tab's. */
async function takeLink() {
  const link = new URLSearchParams(location.hash.slice(1));
  if (!signsIn(link)) return new URLSearchParams();
  history.replaceState(null, "", location.pathname);
  sessionStorage.clear();
  if (link.has("key")) {
    throw new Error("A link may not hold a key, since the browser's history keeps it. Replace that key, and use picket console.");
  }
  setKey(await redeem(link.get("code") ?? ""));
  return link;
}

/** @param {unknown} why */
function askForKey(why) {
  byId("sign-in").hidden = false;
  fill("sign-in-error", Boolean(why) && failure(why));
  field("key").focus();
  provider().then((login) => (byId("log-in").hidden = !login), (error) => {
    byId("log-in").hidden = false;
    fill("log-in-state", `That may fail just now: ${error.message}.`);
  });
}

/** @param {Caller} caller */
function describeConfinement({ confinement: { folders = [], prefixes = [] } = {} }) {
  const places = [...folders.map((folder) => `the folder “${folder}”`), ...prefixes.map((prefix) => `ids that begin with “${prefix}”`)];
  return places.length > 0 && el("p.notice.warn", `This key is confined to ${places.join(", ")}. A user may see more than it finds.`);
}

/** @param {Caller} caller */
function showView(caller) {
  const audits = may(caller, "audit");
  const review = audits || may(caller, "permissions");
  const holds = audits || may(caller, "kept") || may(caller, "documents");
  const views = { search: review || may(caller, "search") || !holds, audit: audits, review, holds, synonyms: audits, cluster: audits };
  const current = Object.entries(views).find(([view, allowed]) => allowed && location.hash === `#${view}`)?.[0] ?? (views.search ? "search" : "holds");
  const isRefused = Object.entries(views).some(([view, allowed]) => !allowed && location.hash === `#${view}`);
  fill("key-limits", isRefused && failure("This key's scopes don't allow that page."), describeConfinement(caller));
  byId("tabs").hidden = !review && !holds;
  for (const [view, allowed] of Object.entries(views)) {
    byId(`tab-${view}`).hidden = !allowed;
    byId(`view-${view}`).hidden = view !== current;
    byId(`tab-${view}`).ariaCurrent = view === current ? "page" : null;
  }
  byId(`view-${current}`).dispatchEvent(new Event("shown"));
}

/**
 * @param {Caller} caller
 * @param {URLSearchParams} link
 */
function start(caller, link) {
  fill("caller", caller.caller);
  byId("session").hidden = false;
  for (const [id, scope] of Object.entries({ searching: "search", access: "audit", changes: "permissions" })) {
    byId(id).hidden = !may(caller, scope);
  }
  if (!["search", "audit", "permissions", "documents", "kept"].some((scope) => may(caller, scope))) {
    fill("view-search", failure("The console needs a key with the scope search, permissions, documents, audit, kept or admin."));
    return showView(caller);
  }
  startHolds(caller);
  startSynonyms(caller);
  showView(caller);
  addEventListener("hashchange", () => showView(caller));
  document.body.classList.toggle("staff", caller.user !== undefined);
  startSearch(caller, link);
  startAccess(caller);
  startChanges(caller);
  if (!byId("tab-review").hidden) startReview(caller);
  if (!may(caller, "audit")) return;
  startAudit(caller);
  startCluster();
  const [user, doc] = [link.get("user"), link.get("doc")];
  if (user && doc) explain(user, doc, "");
}

/**
 * Until the gateway says who has the tab's credential, the tab is still signed in, and says so.
 * @param {URLSearchParams} link
 */
function resume(link) {
  call("CredentialService/WhoAmI", {}).then((caller) => {
    fill("session-error");
    start(caller, link);
  }, (error) => {
    byId("session").hidden = false;
    fill("session-error", failure(error), el("p.faint", "This tab is still signed in."));
    if (error instanceof Unanswered) setTimeout(resume, retryMs, link);
  });
}

ignoreSecondClicks();
addEventListener("pageshow", ({ persisted }) => persisted && reload("Loading…")); // the Back button brings no old answer
byId("sign-out").addEventListener("click", () => {
  if (hasToken()) staffSignedOut.set();
  signOut("");
});
onSubmit("sign-in", () => {
  setKey(field("key").value);
  reload("Signing in…");
});
addEventListener("hashchange", () => {
  if (!signsIn(new URLSearchParams(location.hash.slice(1)))) return;
  endSession("");
  reload("Signing in…");
});

takeLink().then((link) => (hasKey() ? resume(link) : askForKey(whySignedOut())), askForKey);
