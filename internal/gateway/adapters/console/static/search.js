// Searches as a user. The page shows text only from the latest response: of a result that went, just its id stays.

import { explain, forgetExplanation } from "./access.js";
import { call, may, misspelt } from "./api.js";
import { arrangement, facetItem, forgetArrangement, startArrangement, totalOf } from "./arrangement.js";
import { onChange } from "./changes.js";
import { button, byId, duration, el, field, fill, name, onSubmit, plural, titled } from "./dom.js";
import { addFilter, conditions, forgetFilters, startFilters, suggestFields } from "./filters.js";
import { live } from "./live.js";
import { marked, read } from "./reader.js";
import { decode, inFull, revisions } from "./snapshot.js";

/** @typedef {import("./snapshot.js").Snapshot} Snapshot */
/**
 * One page of a search. tokens lead to it, and seen has each document that it has returned, with the last snapshot that did.
 * @typedef {{query: Query, tokens: string[], seen: Map<string, string>}} Page
 */

const formItem = "picket.search";
const formFields = ["user", "query", "limit"];

const results = live((notice) => {
  fill("summary");
  fill("facets");
  fill("gone");
  suggestFields([]);
  fill("results", notice);
}, () => (field("watch").checked ? 1000 : 60_000), "view-search");
let mayExplain = false;
let mayCheckNames = false;
let isStaff = false;
/** The user of the latest search, whose results, filters and explanation may be on the page. */
let shownUser = "";
/** The latest query that took a word from that user's documents. */
let corrected = "";

/**
 * Takes up the link's search, or the one from before a reload.
 * @param {Caller} caller
 * @param {URLSearchParams} link
 */
export function startSearch(caller, link) {
  mayExplain = may(caller, "audit");
  mayCheckNames = mayExplain || may(caller, "permissions");
  isStaff = caller.user !== undefined;
  const before = JSON.parse(sessionStorage.getItem(formItem) ?? "{}");
  const values = { user: caller.user ?? link.get("user") ?? before.user, query: link.get("q") ?? before.query, limit: before.limit ?? "10" };
  for (const [id, value] of Object.entries(values)) field(id).value = value ?? "";
  field("user").readOnly = isStaff;
  field("user").addEventListener("input", forgetOtherUser);
  field(values.user ? "query" : "user").focus();
  shownUser = field("user").value;
  startFilters(search);
  startArrangement(search);
  onSubmit("search-form", search);
  onChange(results.repeat);
  addEventListener("verdict", () => results.repeat());
  field("watch").addEventListener("change", () => results.repeat());
  search();
}

function showNoSearch() {
  results.ask();
  fill("results", el("p.empty", "A search shows exactly what that user may see, at one snapshot."));
}

/** Nothing that was shown for one user stays beside the name of another. */
function forgetOtherUser() {
  if (!shownUser || field("user").value === shownUser) return;
  shownUser = "";
  if (field("query").value === corrected) field("query").value = "";
  sessionStorage.removeItem(formItem);
  showNoSearch();
  forgetFilters();
  forgetArrangement();
  forgetExplanation();
}

function search() {
  forgetOtherUser();
  const [user, text, limit] = formFields.map((id) => field(id).value);
  const query = { user, text, limit: Number(limit), ...conditions(), ...arrangement(), count: !text };
  if (!text) query.preferRecent = undefined; // there are no scores to boost
  if (!text || query.sort || query.preferRecent) query.minSimilarity = undefined; // those go by words alone
  const browses = Object.keys(query.where).length > 0 || query.within || query.sort || query.facets.length > 0;
  if (!user || !(text || browses)) return showNoSearch();
  shownUser = user;
  sessionStorage.setItem(formItem, JSON.stringify({ user, query: text, limit }));
  return turnTo(query, []);
}

/**
 * @param {Query} query
 * @param {string[]} tokens
 */
function turnTo(query, tokens) {
  const page = { query, tokens, seen: new Map() };
  return results.ask(async (grant) => {
    const began = performance.now();
    const found = await call("SearchService/Search",
      { ...query, pageToken: tokens.at(-1) ?? "", atLeast: grant ? [grant] : [], waitForIndex: Boolean(grant) });
    const took = (performance.now() - began) / 1000;
    const snapshot = await decode(found.snapshot);
    const doubt = found.results || tokens.length > 0 ? "" : await doubtNames(query);
    return () => show(page, found, snapshot, took, doubt);
  });
}

/** Says if an empty answer is about a user or folder that doesn't exist. @param {Query} query */
function doubtNames({ user, within }) {
  const folders = (within?.folders ?? []).map((folder) => `folder:${folder.replace(/^folder:/, "")}`);
  return mayCheckNames ? misspelt(`user:${user}`, ...folders) : "";
}

/**
 * @param {Page} page
 * @param {boolean | undefined} partial
 */
function nothingFound({ query, tokens }, partial) {
  return el("p.empty", "Nothing ", tokens.length > 0 && "more ", "that “", name(query.user), "” may see matches", partial ? " as far as this search could look." : ".",
    !mayCheckNames && !isStaff && tokens.length === 0 && " This key can't check that the name exists. It must be exact, in case and spaces, and without “user:”.");
}

/**
 * @param {Page} page
 * @param {Found} found
 * @param {Snapshot} snapshot
 * @param {number} took
 * @param {string} doubt about the query's names
 */
function show(page, found, snapshot, took, doubt) {
  const { results = [], facets = [], corrections = [], partial, interpreted, nextPageToken } = found;
  const { query, tokens, seen } = page;
  const { user } = query;
  for (const result of results) seen.set(result.documentId, result.snapshot);
  const shown = new Set(results.map((result) => result.documentId));
  const gone = [...seen].filter(([id]) => !shown.has(id));
  const turn = (/** @type {string[]} */ to) => turnTo(query, to).then(() => byId("results").querySelector("button")?.focus());
  suggestFields(results);
  fill("summary",
    el("div", el("b", plural(results.length, "result")), totalOf(found), " for ", name(user), ` in ${duration(took)}`, tokens.length > 0 && `, page ${tokens.length + 1}`),
    el("div.faint.expert", inFull(snapshot)));
  fill("facets", ...facets.map(facetItem));
  fill("gone", gone.length > 0 && el("div.notice.gone",
    el("b", `${plural(gone.length, "document")} no longer in these results`),
    el("ul", ...gone.map(([id, before]) => goneItem(user, id, before)))));
  fill("results",
    el("div", partial && el("p.notice.warn", "Part of the index could not be searched, or the text could not be embedded, so better results may be missing. These were checked all the same.")),
    !!interpreted && el("p.notice.warn", interpreted),
    ...corrections.map((correction) => didYouMean(query, correction)),
    results.length === 0 && (doubt ? el("p.notice.warn", doubt) : nothingFound(page, partial)),
    results.length > 0 && el("ol.card", ...results.map((result) => resultItem(user, result, snapshot))),
    el("div.pair.pages",
      tokens.length > 0 && button("previous", "Previous page", () => turn(tokens.slice(0, -1))),
      !!nextPageToken && button("next", "Next page", () => turn([...tokens, nextPageToken]))));
}

/**
 * @param {Query} query
 * @param {Correction} correction
 */
function didYouMean({ text }, { typed, words }) {
  const isTyped = (/** @type {string} */ word) => word.localeCompare(typed, "en", { sensitivity: "base" }) === 0;
  const choose = (/** @type {string} */ meant) => {
    corrected = text.replace(/[\p{L}\p{M}\p{N}]+/gu, (word) => (isTyped(word) ? meant : word));
    field("query").value = corrected;
    field("query").focus();
    return search();
  };
  return el("p.meant", "Did you mean", ...words.map((word) => button("tag", el("bdi", word), () => choose(word))));
}

/**
 * @param {string} user
 * @param {string} id
 * @param {string} before the last snapshot that returned it
 */
function goneItem(user, id, before) {
  return el("li", name(id),
    mayExplain && button("link.now", "why now", () => explain(user, id, "")),
    mayExplain && button("link.before", "why before", () => explain(user, id, before)));
}

/**
 * @param {string} user
 * @param {Result} result
 * @param {Snapshot} snapshot
 */
function resultItem(user, result, snapshot) {
  // A file's path and its words only repeat its id.
  const values = Object.entries({ ...result.metadata, ...result.metadataLists })
    .filter(([key, value]) => key !== "url" && key !== "path_words" && (key !== "path" || value !== result.documentId))
    .flatMap(([key, value]) => [value].flat().map((item) => [key, item]));
  return el("li.result",
    el("div.bar",
      el("h3", button("open", el("bdi", ...marked(result.title || result.documentId, result.titleMatches)), () => read(user, result))),
      el("span.score.expert", (result.score ?? 0).toFixed(3)),
      mayExplain && button("why", "Why?", () => explain(user, result.documentId, ""))),
    el("p.text", ...marked(result.text ?? "", result.matches)),
    result.metadata?.url ? el("p.original", original(result.metadata.url)) : undefined,
    el("div.facts",
      name(result.documentId),
      el("span.tag.version", `version ${result.version}`),
      el("span.tag.expert", `chunk ${result.chunk ?? 0}`),
      ...Object.entries(result.chunkMetadata ?? {}).map(([key, value]) => el("span.tag", pair(key, value))),
      ...values.map(([key, value]) => titled("Show only these", button("tag", pair(key, value), () => addFilter({ key, test: "is", value })))),
      el("span.expert.at", revisions(snapshot))));
}

/**
 * Whoever writes a document chooses its url, so only an address on the web is a link. Any other is text.
 * @param {string} url
 */
function original(url) {
  const text = el("bdi", url);
  return /^https?:\/\//i.test(url) ? Object.assign(el("a", text), { href: url, target: "_blank", rel: "noopener noreferrer" }) : text;
}

const pair = (/** @type {string} */ key, /** @type {string} */ value) => el("span", el("bdi", key), ": ", el("bdi", value));
