// The filters on a search, which last until they are removed, or the user or the session changes.

import { button, byId, el, field, fill, onSubmit, titled } from "./dom.js";

/** @typedef {{key: string, test: string, value: string}} Filter a folder's has no key */

const item = "picket.filters";

/** Each adds to what the field's other filters ask. @type {Record<string, (value: string, others?: Condition) => Condition>} */
const tests = {
  is: (eq) => ({ eq }),
  "is not": (value, others) => ({ not: { oneOf: [...(others?.not?.oneOf ?? []), value] } }),
  from: (gte) => ({ gte }),
  "up to": (lte) => ({ lte }),
};

/** @type {() => unknown} */
let changed;

/** @returns {Filter[]} */
const filters = () => JSON.parse(sessionStorage.getItem(item) ?? "[]");

/** @param {() => unknown} search */
export function startFilters(search) {
  changed = search;
  onSubmit("filter-form", () => addFilter({ key: field("filter-key").value.trim(), test: field("filter-test").value, value: field("filter-value").value.trim() }));
  onSubmit("folder-form", () => addFilter({ key: "", test: "in", value: field("folder").value.trim() }));
  show();
}

/** It replaces the same test of the same field, but exclusions add up. @param {Filter} filter */
export function addFilter(filter) {
  const replaces = (/** @type {Filter} */ { key, test, value }) =>
    key === filter.key && test === filter.test && (test !== "is not" || value === filter.value);
  set([...filters().filter((other) => !replaces(other)), filter]);
}

/** Filters and suggested fields come from one user's results, so they go with that user. */
export function forgetFilters() {
  sessionStorage.removeItem(item);
  show();
  suggestFields([]);
  for (const id of ["filter-key", "filter-value", "folder"]) field(id).value = "";
}

/** @param {Filter[]} wanted */
function set(wanted) {
  sessionStorage.setItem(item, JSON.stringify(wanted));
  show();
  changed();
  if (document.activeElement === document.body) byId("query").focus(); // what had it has gone
}

function show() {
  fill("filters", ...filters().map(({ key, test, value }, i) =>
    titled("Remove this filter", button("tag", el("span", el("bdi", key), ` ${test} `, el("bdi", value), " ×"), () => set(filters().toSpliced(i, 1))))));
}

/** @returns {Pick<Query, "where" | "within">} */
export function conditions() {
  /** @type {Record<string, Condition>} */
  const where = Object.create(null);
  for (const { key, test, value } of filters()) if (test !== "in") where[key] = { ...where[key], ...tests[test](value, where[key]) };
  const folder = filters().find(({ test }) => test === "in");
  return { where, within: folder && { folders: [folder.value] } };
}

/** @param {Result[]} results */
export function suggestFields(results) {
  const keys = new Set(results.flatMap((result) => Object.keys({ ...result.metadata, ...result.metadataLists })));
  fill("filter-keys", ...[...keys].sort().map((key) => el("option", key)));
}

/** A condition can ask for only one of a list's items, so a second takes the place of this one. @param {string} key */
export const chosenValue = (key) => filters().find((filter) => filter.key === key && filter.test === "is")?.value;
