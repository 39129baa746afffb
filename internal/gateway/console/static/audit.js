// Asks an auditor's questions, and shows the answers as tables.

import { call, misspelt } from "./api.js";
import { button, byId, count, el, failure, field, fill, onSubmit, plural, utc, waiting } from "./dom.js";
import { decode } from "./snapshot.js";

/** @typedef {{doc: string, user: string, name: string, from?: string}} Asked */
/** @typedef {{rows: string[][], next?: string, total?: string, snapshot?: string, warnings?: (string | undefined)[]}} Part */
/** @typedef {{fields: string[], columns: string[], page: (asked: Asked, pageToken: string) => Promise<Part>}} Question */

const rowsShown = 1000;

/** @type {Record<string, Question>} */
const questions = {
  "Who may see a document?": {
    fields: ["doc"], columns: ["user"],
    async page({ doc }, pageToken) {
      const { users = [], nextPageToken, total, snapshot } = await call("AccessService/WhoCan", pageToken ? { pageToken } : { documentId: doc });
      return { rows: users.map((user) => [user]), next: nextPageToken, total, snapshot };
    },
  },
  "What may a user see?": {
    fields: ["user"], columns: ["document", "version"],
    async page({ user }, pageToken) {
      const { documents = [], nextPageToken, total, snapshot } = await call("AccessService/CanSee", pageToken ? { pageToken } : { user });
      return { rows: documents.map((d) => [d.documentId, d.version]), next: nextPageToken, total, snapshot };
    },
  },
  "Who was shown what?": {
    fields: ["doc", "user", "from"], columns: ["time", "user", "document", "version", "call", "credential", "application"],
    async page({ doc, user, from }, pageToken) {
      const { showings = [], nextPageToken, problems = [], uncertain = [] } =
        await call("AuditService/WhoSaw", { documentId: doc, user, from, limit: 10_000, pageToken });
      return {
        rows: showings.map((s) => [utc(s.time), s.user ?? "", s.documentId, s.version, s.call, s.caller, s.application ?? ""]),
        next: nextPageToken,
        warnings: [...problems, ...uncertain].map(({ gateway, message }) => `This may be incomplete. ${gateway ?? "Every gateway"}: ${message}`),
      };
    },
  },
  "Who changed what?": {
    fields: ["name", "from"], columns: ["time", "by", "action", "object", "subject", "detail", "sources", "made by"],
    async page({ name, from }, pageToken) {
      const { changes = [], nextPageToken, keptSince, snapshot } = await call("AuditService/ListChanges", { name, from, pageToken });
      return {
        rows: changes.map((c) => [utc(c.time), c.author, c.action, c.object, c.subject ?? "", c.detail ?? "", c.sources?.join(" ") ?? "", c.source ?? ""]),
        next: nextPageToken, snapshot, warnings: [keptSince && `Changes before ${utc(keptSince)} are no longer kept.`],
      };
    },
  },
  "What is on legal hold?": {
    fields: [], columns: ["document", "since", "by", "reason"],
    async page() {
      const { holds = [] } = await call("RetentionService/ListKept", {});
      return { rows: holds.map((hold) => [hold.documentId, utc(hold.time), hold.author, hold.reason]) };
    },
  },
};

/** Counts questions, so that a slow answer never stands under a later one. */
let latest = 0;

export function startAudit() {
  fill("question", ...Object.keys(questions).map((text) => el("option", text)));
  field("audit-from").value = new Date(Date.now() - 7 * 86_400_000).toISOString().slice(0, 10);
  const reset = () => {
    latest++;
    fill("answer");
    const { fields } = questions[field("question").value];
    for (const id of ["doc", "user", "name", "from"]) /** @type {HTMLElement} */ (byId(`audit-${id}`).parentElement).hidden = !fields.includes(id);
  };
  byId("audit-form").addEventListener("input", reset);
  reset();
  onSubmit("audit-form", () => answer(rowsShown));
}

/** Reads more than that many rows if there are, from the first, so that all are of one snapshot. @param {number} wanted */
async function answer(wanted) {
  const [mine, question] = [++latest, questions[field("question").value]];
  const [doc, user, name, from] = ["doc", "user", "name", "from"].map((id) => (question.fields.includes(id) ? field(`audit-${id}`).value : ""));
  fill("answer", waiting("Asking…"));
  try {
    /** @type {Part[]} */
    const parts = [];
    for (let read = 0; mine === latest && read <= wanted && (parts.length === 0 || parts.at(-1)?.next); read += parts[parts.length - 1].rows.length) {
      parts.push(await question.page({ doc, user, name, from: from ? `${from}T00:00:00Z` : undefined }, parts.at(-1)?.next ?? ""));
    }
    const rows = parts.flatMap((part) => part.rows);
    const names = [doc && `doc:${doc}`, user && `user:${user}`, name].filter(Boolean);
    const doubt = rows.length === 0 && names.length > 0 ? await misspelt(...names) : "";
    const time = parts[0].snapshot && (await decode(parts[0].snapshot)).time;
    if (mine !== latest) return;
    const gaps = [...new Set(parts.flatMap((part) => part.warnings ?? []))].filter((gap) => gap !== undefined);
    const total = parts[0].total ?? (parts.at(-1)?.next ? undefined : rows.length);
    fill("answer",
      ...[doubt, ...gaps].map((warning) => !!warning && el("p.notice.warn", warning)),
      el("div.bar", el("span.count", el("b", total === undefined ? `Over ${plural(rowsShown, "row")}` : plural(Number(total), "row")), !!time && ` as of ${utc(time)}`,
        Number(total ?? Infinity) > rowsShown && `; the first ${count(rowsShown)} are shown`),
      rows.length > 0 && button("download", "Download all as CSV", () => answer(Infinity))),
      rows.length > 0 && table(question.columns, rows.slice(0, rowsShown)));
    if (wanted === Infinity) download(question.columns, rows, gaps);
  } catch (error) {
    if (mine === latest) fill("answer", failure(error));
  }
}

/**
 * @param {string[]} columns
 * @param {string[][]} rows
 */
const table = (columns, rows) => el("div.card.table", el("table",
  el("thead", el("tr", ...columns.map((column) => el("th", column)))),
  el("tbody", ...rows.map((row) => el("tr", ...row.map((cell) => el("td", el("bdi", cell))))))));

/** An apostrophe goes before anything that a spreadsheet would run. @param {string[][]} rows */
export const csv = (rows) =>
  rows.map((row) => row.map((cell) => `"${cell.replace(/(?<=^|[;\t\r\n])(?=[\s"]*[=+\-@＝＋－＠])/g, "'").replaceAll('"', '""')}"`).join(",") + "\r\n").join("");

/**
 * A file that may lack rows says so in its name, and in its first rows.
 * @param {string[]} columns
 * @param {string[][]} rows
 * @param {string[]} gaps
 */
function download(columns, rows, gaps) {
  const warnings = gaps.map((gap) => columns.map((_, i) => (i === 0 ? gap : "")));
  const href = URL.createObjectURL(new Blob(["\ufeff", csv([columns, ...warnings, ...rows])], { type: "text/csv" }));
  Object.assign(el("a"), { href, download: gaps.length > 0 ? "picket-audit-incomplete.csv" : "picket-audit.csv" }).click();
  URL.revokeObjectURL(href);
}
