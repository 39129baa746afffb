// Asks an auditor's questions, and shows the answers as tables. Their columns and cells are those of the commands' --csv.

import { call, gatewayTime, may, misspelt } from "./api.js";
import { writeOf } from "./changes.js";
import { button, byId, count, el, failure, field, fill, name, onSubmit, plural, utc, waiting } from "./dom.js";
import { decode, inFull } from "./snapshot.js";

/** @typedef {{doc: string, user: string, name: string, from?: string, write: Write}} Asked */
/** @typedef {{rows: string[][], next?: string, total?: string, snapshot?: string, summary?: string, warnings?: (string | undefined)[]}} Part */
/** @typedef {{command: string, fields: string[], columns: string[], page: (asked: Asked, pageToken: string, unwanted: AbortSignal) => Promise<Part>}} Question */

const rowsShown = 1000;
/** Two ids and the rest must fit in the 255 bytes of a file's name. */
const mostLettersInName = 28;

const iso = (/** @type {string} */ time) => new Date(time).toISOString();

/** The fields that a question may have. */
const allFields = ["doc", "user", "name", "from", "verb", "subject", "relation", "object"];

/**
 * @param {string} verb
 * @param {string} [users]
 * @param {string} [documents]
 */
const effect = (verb, users = "0", documents = "0") => `${plural(Number(users), "user")} would ${verb} ${plural(Number(documents), "document")}`;

/** @type {Record<string, Question>} */
const questions = {
  "Who may see a document?": {
    command: "who-can", fields: ["doc"], columns: ["user"],
    async page({ doc }, pageToken, unwanted) {
      const { users = [], nextPageToken, total, snapshot } = await call("AccessService/WhoCan", pageToken ? { pageToken } : { documentId: doc }, unwanted);
      return { rows: users.map((user) => [user]), next: nextPageToken, total, snapshot };
    },
  },
  "What may a user see?": {
    command: "can-see", fields: ["user"], columns: ["document", "version", "chunks"],
    async page({ user }, pageToken, unwanted) {
      const { documents = [], nextPageToken, total, snapshot } = await call("AccessService/CanSee", pageToken ? { pageToken } : { user }, unwanted);
      return { rows: documents.map((d) => [d.documentId, d.version, String(d.chunks ?? 0)]), next: nextPageToken, total, snapshot };
    },
  },
  "Who was shown what?": {
    command: "who", fields: ["doc", "user", "from"], columns: ["TIME", "USER", "CALLER", "CALL", "VERSION", "CHUNKS", "RESPONSE", "SNAPSHOT", "DOCUMENT"],
    async page({ doc, user, from }, pageToken, unwanted) {
      if (!doc && !user) throw new Error("Name a document, a user, or both.");
      const { showings = [], nextPageToken, problems = [], uncertain = [] } =
        await call("AuditService/WhoSaw", { documentId: doc, user, from, limit: 10_000, pageToken }, unwanted);
      return {
        rows: showings.map((s) => [iso(s.time), s.user ?? "", s.application ? `${s.caller} in ${s.application}` : s.caller, s.call,
          s.version ?? "0", s.chunks?.join(" ") ?? "", s.responseId, s.snapshot ?? "", s.documentId]),
        next: nextPageToken,
        warnings: [...problems, ...uncertain].map(({ gateway, message }) => `This may be incomplete. ${gateway ?? "Every gateway"}: ${message}`),
      };
    },
  },
  "Who changed what?": {
    command: "changes", fields: ["name", "from"], columns: ["time", "author", "action", "object", "subject", "version", "detail", "sources", "made by"],
    async page({ name, from }, pageToken, unwanted) {
      const { changes = [], nextPageToken, keptSince, lost = [], snapshot } = await call("AuditService/ListChanges", { name, from, pageToken }, unwanted);
      return {
        rows: changes.map((c) =>
          [iso(c.time), c.author, c.action, c.object, c.subject, c.version, c.detail, c.sources?.join(" "), c.source].map((cell) => cell ?? "")),
        next: nextPageToken, snapshot,
        warnings: [
          keptSince && `Changes before ${utc(keptSince)} are no longer kept.`,
          ...lost.map(({ store, from, to }) => `This may be incomplete. The ${store} went back, and lost any changes made between ${utc(from)} and ${utc(to)}.`),
        ],
      };
    },
  },
  "Who would gain or lose by a change?": {
    command: "preview", fields: ["verb", "subject", "relation", "object"],
    columns: ["place", "documents", "people_gaining", "people_losing", "walled", "level", "first_gaining", "first_losing"],
    async page({ write }, pageToken, unwanted) {
      const found = await call("AccessService/Preview", pageToken ? { pageToken } : { write }, unwanted);
      return {
        rows: (found.places ?? []).map((p) => [p.place, p.documents ?? "0", String(p.peopleGaining ?? 0), String(p.peopleLosing ?? 0),
          String(p.walled ?? false), String(p.level ?? 0), p.gaining?.join(" ") ?? "", p.losing?.join(" ") ?? ""]),
        next: found.nextPageToken, total: found.total, snapshot: found.snapshot,
        summary: `${effect("gain", found.peopleGaining, found.documentsGained)}, and ${effect("lose", found.peopleLosing, found.documentsLost)}. Nothing was changed.` +
          (assumesLift ? " That is for a writer with the scope lift. Without it, walls, levels and revocations may stay." : ""),
      };
    },
  },
  "What is on legal hold?": {
    command: "holds", fields: [], columns: ["held", "since", "by", "reason"],
    async page(_asked, _pageToken, unwanted) {
      const { holds = [] } = await call("RetentionService/ListKept", {}, unwanted);
      return { rows: holds.map((hold) => [hold.documentId, iso(hold.time), hold.author, hold.reason]) };
    },
  },
};

/** A key that may not write is shown what one with every right would do. */
let assumesLift = false;

/** Ends the question under way, so that a slow answer never stands under a later one. */
let latest = new AbortController();

/** @param {Caller} caller */
export function startAudit(caller) {
  assumesLift = !may(caller, "permissions");
  fill("question", ...Object.keys(questions).map((text) => el("option", text)));
  field("audit-from").value = new Date(Date.now() - 7 * 86_400_000).toISOString().slice(0, 10);
  const reset = () => {
    latest.abort();
    fill("answer");
    const { fields } = questions[field("question").value];
    for (const id of allFields) /** @type {HTMLElement} */ (byId(`audit-${id}`).parentElement).hidden = !fields.includes(id);
  };
  byId("audit-form").addEventListener("input", reset);
  reset();
  onSubmit("audit-form", () => answer(rowsShown));
}

/**
 * Reads more than that many rows if there are, from the first, so that all are of one snapshot.
 * @param {Question} question
 * @param {Asked} asked
 * @param {number} wanted
 * @param {AbortSignal} unwanted
 */
async function readPages(question, asked, wanted, unwanted) {
  const parts = [await question.page(asked, "", unwanted)];
  for (let [last] = parts, read = last.rows.length; last.next && read <= wanted; read += last.rows.length) {
    last = await question.page(asked, last.next, unwanted);
    parts.push(last);
  }
  return parts;
}

/** @param {number} wanted rows, of which all are for a download */
async function answer(wanted) {
  latest.abort();
  latest = new AbortController();
  const [{ signal }, question] = [latest, questions[field("question").value]];
  const [doc, user, any, from, verb, subject, relation, object] = allFields.map((id) => (question.fields.includes(id) ? field(`audit-${id}`).value : ""));
  const names = [doc && `doc:${doc}`, user && `user:${user}`, any, subject, object].filter(Boolean);
  const write = writeOf(verb === "add" ? "add" : "remove", { subject, relation, object });
  fill("answer", waiting("Asking… A long range may take minutes."));
  const began = gatewayTime(); // an answer without a snapshot is complete up to then
  try {
    const parts = await readPages(question, { doc, user, name: any, from: from ? `${from}T00:00:00Z` : undefined, write }, wanted, signal);
    const rows = parts.flatMap((part) => part.rows);
    const isPreview = Boolean(subject); // a move to a misspelt folder has rows, since all readers lose
    const doubt = (rows.length === 0 || isPreview) && names.length > 0 ? await misspelt(...names) : "";
    const snapshot = parts[0].snapshot ? await decode(parts[0].snapshot) : undefined;
    if (signal.aborted) return;
    const time = new Date(snapshot?.time ?? began);
    const gaps = [...new Set(parts.flatMap((part) => part.warnings ?? []))].filter((gap) => gap !== undefined);
    const total = parts[0].total ?? (parts.at(-1)?.next ? undefined : rows.length);
    fill("answer",
      ...[doubt, ...gaps].map((warning) => !!warning && el("p.notice.warn", warning)),
      !!parts[0].summary && el("p.card.summary", parts[0].summary),
      el("div.bar",
        el("div",
          el("div.count", el("b", total === undefined ? `Over ${plural(rowsShown, "row")}` : plural(Number(total), "row")), ` as of ${utc(time)}`,
            ...names.flatMap((subject, i) => [i === 0 ? ", for " : " and ", name(subject)]), !!from && `, since ${from}`,
            Number(total ?? Infinity) > rowsShown && `; the first ${count(rowsShown)} are shown`),
          snapshot && el("div.faint", inFull(snapshot))),
        rows.length > 0 && button("download", "Download all as CSV", () => answer(Infinity))),
      rows.length > 0 && table(question.columns, rows.slice(0, rowsShown)));
    if (wanted === Infinity) download([question.command, verb, relation, ...names, from && `since-${from}`], time, [question.columns, ...rows], gaps);
  } catch (error) {
    if (!signal.aborted) fill("answer", failure(error));
  }
}

/** The cells of columns that aren't plain text. @type {Record<string, string>} */
const cells = { TIME: "td.time", time: "td.time", since: "td.time", CHUNKS: "td.token", RESPONSE: "td.token", SNAPSHOT: "td.token" };

/**
 * @param {string[]} columns
 * @param {string[][]} rows
 */
const table = (columns, rows) => el("div.card.table", el("table",
  el("thead", el("tr", ...columns.map((column) => el("th", column)))),
  el("tbody", ...rows.map((row) => el("tr", ...row.map((cell, i) => el(cells[columns[i]] ?? "td", el("bdi", cell))))))));

/** An apostrophe goes before anything that a spreadsheet would run. @param {string[][]} rows */
export const csv = (rows) =>
  rows.map((row) => row.map((cell) => `"${cell.replace(/(?<=^|[;\t\r\n])(?=[\s"]*[=+\-@＝＋－＠])/g, "'").replaceAll('"', '""')}"`).join(",") + "\r\n").join("");

/**
 * A file's name says what was asked, and when. One that may lack rows says so there, and in its first rows.
 * @param {string[]} asked
 * @param {Date} time
 * @param {string[][]} lines
 * @param {string[]} gaps
 */
function download(asked, time, [columns, ...rows], gaps) {
  const words = asked.filter(Boolean).map((word) => [...word.replace(/[^\p{L}\p{N}.@-]+/gu, "-")].slice(-mostLettersInName).join(""));
  const file = [...words, time.toISOString().replace(/:|\.\d+/g, ""), gaps.length > 0 ? "picket-audit-incomplete.csv" : "picket-audit.csv"].join("_");
  const warnings = gaps.map((gap) => columns.map((_, i) => (i === 0 ? gap : "")));
  const href = URL.createObjectURL(new Blob(["\ufeff", csv([columns, ...warnings, ...rows])], { type: "text/csv" }));
  Object.assign(el("a"), { href, download: file }).click();
  URL.revokeObjectURL(href);
}
