// A search's sort and facets, which last as its filters do.

import { button, byId, count, el, field, fill, onSubmit, plural, titled } from "./dom.js";
import { addFilter, chosenValue } from "./filters.js";

/** @typedef {Pick<Query, "sort" | "facets" | "preferRecent" | "minSimilarity">} Arrangement */

const item = "picket.arrangement";

/** @type {() => unknown} */
let changed;

/** @returns {Arrangement} */
export const arrangement = () => ({ sort: "", facets: [], ...JSON.parse(sessionStorage.getItem(item) ?? "{}") });

/** @param {() => unknown} search */
export function startArrangement(search) {
  changed = search;
  onSubmit("sort-form", () => {
    const [key, direction] = [field("sort-key").value.trim(), field("sort-direction").value];
    set(direction === "recent" ? { sort: "", preferRecent: { key } } : { sort: `${key}:${direction}`, preferRecent: undefined });
  });
  onSubmit("facet-form", () => set({ facets: [...new Set([...arrangement().facets, field("facet-key").value.trim()])] }));
  onSubmit("similarity-form", () => set({ minSimilarity: Number(field("similarity").value) }));
  show();
}

/** The fields may have been suggested by one user's results, so they go with that user. */
export function forgetArrangement() {
  sessionStorage.removeItem(item);
  show();
  for (const id of ["sort-key", "facet-key"]) field(id).value = "";
}

/** @param {Partial<Arrangement>} change */
function set(change) {
  sessionStorage.setItem(item, JSON.stringify({ ...arrangement(), ...change }));
  show();
  changed();
  if (document.activeElement === document.body) byId("query").focus(); // what had it has gone
}

function show() {
  const { sort, facets, preferRecent, minSimilarity } = arrangement();
  const tag = (/** @type {string} */ verb, /** @type {string} */ by, /** @type {Partial<Arrangement>} */ without) =>
    titled("Remove this", button("tag", el("span", `${verb} by `, el("bdi", by), " ×"), () => set(without)));
  fill("arrangement",
    !!sort && tag("sorted", sort, { sort: "" }),
    !!preferRecent && tag("boosted", preferRecent.key, { preferRecent: undefined }),
    !!minSimilarity && tag("limited", `similarity ${minSimilarity}`, { minSimilarity: undefined }),
    ...facets.map((key, i) => tag("counted", key, { facets: facets.toSpliced(i, 1) })));
}

/** @param {Found} found */
export function totalOf({ total, totalIsLowerBound, partial }) {
  const bound = partial ? "at least " : "over ";
  return total !== undefined && el("span.total", " from ", totalIsLowerBound && bound, plural(total, "document"));
}

/** @param {Facet} facet */
export function facetItem({ key, values = [], partial, leftOut }) {
  return el("div.facet",
    el("b", el("bdi", key)),
    ...values.map(({ value = "", count: documents }) => {
      const counted = el("span", el("bdi", value), ` (${count(documents)})`);
      // These counts are of the documents that also have the chosen item, and no filter could show only those.
      return (chosenValue(key) ?? value) === value ? titled("Show only these", button("tag", counted, () => addFilter({ key, test: "is", value }))) : el("span.tag", counted);
    }),
    leftOut && el("span.faint", "Too many documents match to count their values. Add a filter."),
    partial && el("span.faint", "and perhaps more"),
    values.length === 0 && !leftOut && !partial && el("span.faint", "No matching document has this field."));
}
