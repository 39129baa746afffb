// Lists the rules for synonyms, and lets an administrator add and remove them.

import { call, may } from "./api.js";
import { byId, count, el, failure, field, fill, onSubmit, plural, waiting } from "./dom.js";

const rulesShown = 200;

/** @type {SynonymRule[]} */
let rules = [];

/** Spells a rule as picket synonyms list does. @param {SynonymRule} rule */
const line = ({ words, finds }) => words.join(", ") + (finds ? ` => ${finds.join(", ")}` : "");

/** @param {string} id of a field */
const entries = (id) => field(id).value.split(",").map((entry) => entry.trim()).filter(Boolean);

/** @param {Caller} caller */
export function startSynonyms(caller) {
  for (const id of ["synonym-form", "unwanted-form"]) byId(id).hidden = !may(caller, "admin");
  onSubmit("synonym-form", () => write({ add: [{ words: entries("synonym-words"), finds: entries("synonym-finds") }] }));
  onSubmit("unwanted-form", () => write({ remove: entries("unwanted") }));
  byId("synonym-filter").addEventListener("input", draw);
  byId("view-synonyms").addEventListener("shown", refresh);
}

/** It names each rule that goes, so that a mistake can be undone. @param {Procedures["SynonymService/WriteSynonyms"][0]} request */
async function write(request) {
  fill("synonym-outcome", waiting("Saving…"));
  try {
    const { added = [], removed = [] } = await call("SynonymService/WriteSynonyms", request);
    fill("synonym-outcome", added.length + removed.length === 0 && el("p.notice.warn", "Nothing changed."),
      ...added.map((rule) => el("p.notice.good", "Added: ", el("bdi", line(rule)))),
      ...removed.map((rule) => el("p.notice.good", "Removed: ", el("bdi", line(rule)))));
  } catch (error) {
    fill("synonym-outcome", failure(error));
  }
  refresh();
}

async function refresh() {
  try {
    rules = (await call("SynonymService/ListSynonyms", {})).rules ?? [];
    draw();
  } catch (error) {
    fill("synonyms", failure(error));
  }
}

function draw() {
  const wanted = field("synonym-filter").value.trim().toLowerCase();
  const lines = rules.map(line).filter((text) => text.toLowerCase().includes(wanted));
  fill("synonyms", el("h2", plural(lines.length, "rule")),
    lines.length > rulesShown && el("p.faint", `The first ${count(rulesShown)} are shown.`),
    el("ul.rows", ...lines.slice(0, rulesShown).map((text) => el("li", el("bdi", text)))));
}
