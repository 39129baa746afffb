// Places legal holds, lists them, and opens the versions that they keep.

import { call, may, misspelt } from "./api.js";
import { button, byId, count, el, failure, field, fill, name, onSubmit, plural, utc, waiting } from "./dom.js";
import { live } from "./live.js";

const holdsShown = 200;

let mayList = false;
let mayRead = false;
let mayCheckNames = false;
/** The document of the latest hold that this page placed. */
let placed = "";

const reading = live((notice) => fill("kept", notice), () => 30_000, "view-holds");

/** @param {Caller} caller */
export function startHolds(caller) {
  mayRead = may(caller, "kept");
  mayCheckNames = may(caller, "audit") || may(caller, "permissions");
  mayList = mayRead || may(caller, "audit");
  byId("hold-form").hidden = !may(caller, "documents");
  byId("kept-form").hidden = !mayList;
  onSubmit("hold-form", () => place(field("hold-doc").value, field("hold-reason").value.trim()));
  onSubmit("kept-form", () => showKept(field("kept-doc").value));
  byId("view-holds").addEventListener("shown", showHolds);
}

/**
 * @param {string} documentId
 * @param {string} reason
 */
async function place(documentId, reason) {
  placed = "";
  fill("hold-outcome", waiting("Saving…"));
  try {
    const { partlyErased } = await call("RetentionService/Hold", { documentId, reason });
    placed = documentId;
    fill("hold-outcome", el("p.notice.good", name(documentId), " is held, until picket hold --release."),
      partlyErased && el("p.notice.warn", "Text that was retracted from its present version had been erased already."));
  } catch (error) {
    fill("hold-outcome", failure(error));
  }
  showHolds();
  reading.repeat();
}

async function showHolds() {
  if (!mayList) return;
  try {
    const { holds = [] } = await call("RetentionService/ListKept", {});
    holds.sort((a, b) => Date.parse(b.time) - Date.parse(a.time));
    fill("holds", el("h2", plural(holds.length, "hold")),
      holds.length > holdsShown && el("p.faint", `The latest ${count(holdsShown)} are shown. The Audit page has them all.`),
      el("ul.rows", ...holds.slice(0, holdsShown).map((hold) => el("li", describe(hold), button("versions", "Versions", () => showKept(hold.documentId))))));
  } catch (error) {
    fill("holds", failure(error));
  }
}

/** @param {LegalHold} hold */
const describe = ({ documentId, reason, author, time }) => el("div.hold", name(documentId), ": ", el("bdi", reason), el("p.faint", `${author}, ${utc(time)}`));

/**
 * Lists a document's kept versions, and reads one if it is named. Each reading is entered in the audit trail.
 * @param {string} documentId
 * @param {string} [version]
 */
async function showKept(documentId, version) {
  field("kept-doc").value = documentId;
  await reading.ask(async () => {
    const { versions = [], holds = [] } = await call("RetentionService/ListKept", { documentId });
    const kept = version && versions.includes(version) ? await call("RetentionService/ReadKept", { documentId, version }) : undefined;
    const doubt = versions.length + holds.length > 0 ? "" : await doubtName(documentId);
    return () => {
      showHolds();
      if (holds.length === 0 && placed === documentId) fill("hold-outcome");
      fill("kept", !!doubt && el("p.notice.warn", doubt),
        el("h2", name(documentId), ` has ${plural(holds.length, "hold")} and ${plural(versions.length, "kept version")}`),
        el("div.effects", ...versions.map((each) => (mayRead ? button("version", `Read version ${each}`, () => showKept(documentId, each)) : el("span.tag", `version ${each}`)))),
        !mayRead && versions.length > 0 && el("p.faint", "Reading them needs the scope kept."),
        kept && el("h3", el("bdi", kept.document.title || documentId), " ", el("span.tag", `version ${kept.version}`)),
        ...(kept?.document.chunks ?? []).map(({ text }) => (text ? el("p.text", text) : el("p.faint", "A passage here was erased before the hold, or has no text."))));
    };
  });
  byId("kept-form").scrollIntoView({ block: "nearest" });
}

/** @param {string} documentId */
const doubtName = (documentId) => (mayCheckNames ? misspelt(`doc:${documentId}`) : "This key can't check that the id exists. It must be exact, in case and spaces.");
