// Grants and revokes, and lists this session's changes so that each can be undone.

import { call } from "./api.js";
import { button, byId, el, failure, field, fill, name, onSubmit } from "./dom.js";

/** @typedef {"add" | "remove"} Verb */
/** @typedef {{verb: Verb, relationship: Relationship, changed: boolean, time: string}} Change */

const logItem = "picket.changes";
const mostLogged = 50;

/** @type {((grant?: string) => void)[]} */
const listeners = [];

/** @param {(grant?: string) => void} listener runs after each change; after a grant, with its token */
export function onChange(listener) {
  listeners.push(listener);
}

export function startChanges() {
  onSubmit("change-form", ({ submitter }) => confirmChange(submitter === byId("revoke") ? "remove" : "add",
    { subject: field("subject").value, relation: field("relation").value, object: field("object").value }));
  showLog();
}

/** @param {Relationship} relationship */
const inWords = ({ subject, relation, object }) => el("span", name(subject), ` as ${relation} of `, name(object));

/**
 * Asks first, since one relationship may stand for thousands of users.
 * @param {Verb} verb
 * @param {Relationship} relationship
 */
export function confirmChange(verb, relationship) {
  const dialog = /** @type {HTMLDialogElement} */ (byId("confirm"));
  const word = verb === "add" ? "Grant" : "Revoke";
  fill("confirm-title", `${word} this?`);
  fill("confirm-text", inWords(relationship));
  byId("confirm-walls").hidden = verb !== "remove" || relationship.relation !== "member";
  fill("confirm-yes", word);
  byId("confirm-yes").className = verb === "add" ? "primary" : "primary danger";
  dialog.onsubmit = ({ submitter }) => void (submitter === byId("confirm-yes") && change(verb, relationship));
  dialog.showModal();
}

/**
 * @param {Verb} verb
 * @param {Relationship} relationship
 */
async function change(verb, relationship) {
  fill("change-error");
  let grant;
  try {
    const saved = await call("PermissionService/WritePermissions", { changes: [verb === "add" ? { add: relationship } : { remove: relationship }] });
    const made = { verb, relationship, changed: saved.changed[0], time: new Date().toISOString().slice(11, 19) };
    sessionStorage.setItem(logItem, JSON.stringify([made, ...readLog()].slice(0, mostLogged)));
    showLog();
    if (verb === "add") grant = saved.token;
  } catch (error) {
    fill("change-error", failure(error));
    byId("change-error").scrollIntoView({ block: "nearest" });
  }
  // A write that got no answer may have been applied all the same.
  for (const listener of listeners) listener(grant);
}

/** @returns {Change[]} newest first */
const readLog = () => JSON.parse(sessionStorage.getItem(logItem) ?? "[]");

/** Only a relationship's latest real change can be undone. */
function showLog() {
  const superseded = new Set();
  fill("change-log", ...readLog().map(({ verb, relationship, changed, time }) => {
    const key = JSON.stringify([relationship.subject, relationship.relation, relationship.object]);
    const undoable = changed && !superseded.has(key);
    if (changed) superseded.add(key);
    return el("li",
      el("div", el("b", verb === "add" ? "Granted " : "Revoked "), inWords(relationship), el("span.faint", ` ${time} UTC${changed ? "" : ", which changed nothing"}`)),
      undoable && button("undo", verb === "add" ? "Revoke" : "Grant back", () => confirmChange(verb === "add" ? "remove" : "add", relationship)));
  }));
}
