// Grants and revokes, and lists this session's changes so that each can be undone.

import { call, gatewayTime, may, misspelt, Unanswered } from "./api.js";
import { button, byId, el, failure, field, fill, name, onSubmit, plural, reveal, utc, waiting } from "./dom.js";

/** @typedef {"add" | "remove"} Verb */
/** @typedef {{changed?: boolean, isHeld?: boolean, wasWallsOnly?: boolean, stillAllowed?: Relationship[], end?: string, unanswered?: Write}} Outcome
 * changed is unset if no answer came, and end is the one that the relationship has afterwards */
/** @typedef {{verb: Verb, relationship: Relationship, time: string} & Outcome} Change */

const logItem = "picket.changes";
const mostLogged = 50;
const attempts = 3;

let mayPreview = false;

/** @type {((grant?: string) => void)[]} */
const listeners = [];

/** @param {(grant?: string) => void} listener runs after each change; after a grant, with its token */
export function onChange(listener) {
  listeners.push(listener);
}

/** @param {Caller} caller */
export function startChanges(caller) {
  mayPreview = may(caller, "audit");
  onSubmit("change-form", ({ submitter }) => confirmChange(submitter === byId("revoke") ? "remove" : "add",
    { subject: field("subject").value, relation: field("relation").value, object: field("object").value }));
  showLog();
}

/** @param {Relationship} relationship */
const inWords = ({ subject, relation, object, until }) => el("span", name(subject), ` as ${relation} of `, name(object), !!until && ` until ${utc(until)}`);

/** Says what a grant does to the end that its relationship had, which only the tab that revoked it knows. @param {Relationship} relationship */
function fateOfEnd(relationship) {
  const last = readLog().find((change) => keyOf(change) === keyOf({ relationship }) && change.changed);
  if (relationship.until) return false;
  if (last?.verb !== "remove") return el("span.faint", ". If it had an end and was revoked, it may come back without one.");
  if (last.end) return el("span.end", `. It keeps its end, ${utc(last.end)}.`);
  return !!last.relationship.until && el("span.end", `, with no end. It had one, ${utc(last.relationship.until)}, which Grant back would keep.`);
}

/**
 * Asks first, since one relationship may stand for thousands of users.
 * @param {Verb} verb
 * @param {Relationship} relationship
 * @param {Write[]} [undone] the revocations that this grants back and that got no answer, the earliest first
 */
export function confirmChange(verb, relationship, undone) {
  const dialog = /** @type {HTMLDialogElement} */ (byId("confirm"));
  const word = verb === "add" ? "Grant" : "Revoke";
  fill("confirm-title", `${word} this?`);
  fill("confirm-text", inWords(relationship), verb === "add" && fateOfEnd(relationship));
  byId("confirm-walls").hidden = verb !== "remove" || relationship.relation !== "member";
  fill("confirm-yes", word);
  byId("confirm-yes").className = verb === "add" ? "primary" : "primary danger";
  const submit = (/** @type {SubmitEvent} */ { submitter }) => void (submitter === byId("confirm-yes") && change(verb, relationship, undone));
  dialog.onsubmit = submit;
  fill("confirm-effect", waiting("Counting whom this affects…"));
  foresee(verb, relationship).catch((error) => [failure(error)]).then((effect) => dialog.onsubmit === submit && fill("confirm-effect", ...effect));
  dialog.showModal();
}

/**
 * @param {Verb} verb
 * @param {Relationship} relationship
 * @returns {Write}
 */
export const writeOf = (verb, relationship) => ({ changes: [verb === "add" ? { add: relationship } : { remove: relationship }], keepWalls: verb === "remove" });

/**
 * @param {Verb} verb
 * @param {Relationship} relationship
 */
async function foresee(verb, relationship) {
  const doubt = await misspelt(relationship.subject, relationship.object);
  if (doubt || !mayPreview) return [!!doubt && el("p.notice.warn", doubt)];
  const { places = [], ...found } = await call("AccessService/Preview", { write: writeOf(verb, relationship) });
  // A membership can bring a wall, and a removal can end one, so either change may do both.
  const effects = [
    { word: "gain", people: found.peopleGaining, documents: found.documentsGained, expected: verb === "add" },
    { word: "lose", people: found.peopleLosing, documents: found.documentsLost, expected: verb === "remove" },
  ];
  const guarded = places.filter((place) => place.peopleGaining && (place.walled || place.level));
  return [
    ...effects.map(({ word, people, documents, expected }) => (expected || !!people) &&
      el("p", el("b", plural(Number(people ?? 0), "user")), ` would ${word} `, el("b", plural(Number(documents ?? 0), "document")), ".")),
    guarded.length > 0 && el("p.notice.warn", "Some are in walled or classified places, such as ", name(guarded[0].place), "."),
  ];
}

/**
 * Repeats with one id are applied once, and all get the first answer.
 * @param {Write} write
 * @param {number} left
 * @returns {Promise<Saved>}
 */
const send = (write, left) => call("PermissionService/WritePermissions", write)
  .catch((error) => (error instanceof Unanswered && left > 1 ? send(write, left - 1) : Promise.reject(error)));

/**
 * Only a revocation's answer tells what it removed, and its repeat gets that answer.
 * @param {Write[]} revocations
 */
async function removedUntil(revocations) {
  const answers = [];
  for (const revocation of revocations) answers.push(await send(revocation, attempts));
  const last = answers.filter(({ changed }) => changed[0]).pop();
  if (!last || last.removedWallsOnly) throw new Error("The revocation ended no grant, so there is none to give back.");
  return last.removedUntil;
}

/**
 * @param {Verb} verb
 * @param {Relationship} relationship
 * @param {Write[]} [undone]
 */
async function change(verb, relationship, undone) {
  fill("change-error", waiting("Saving…"));
  const log = (/** @type {Outcome} */ outcome) => {
    const made = { verb, relationship, ...outcome, time: gatewayTime().toISOString().slice(11, 19) };
    sessionStorage.setItem(logItem, JSON.stringify([made, ...readLog()].slice(0, mostLogged)));
  };
  let grant, write;
  try {
    if (undone?.length) relationship = { ...relationship, until: await removedUntil(undone) };
    const requestId = crypto.getRandomValues(new Uint32Array(4)).join("-");
    write = { ...writeOf(verb, relationship), checkEffect: true, requestId };
    const saved = await send(write, attempts);
    if (verb === "remove") relationship = { ...relationship, until: saved.removedUntil }; // so that it is granted back as it was
    log({ changed: saved.changed[0], isHeld: Boolean(saved.held), wasWallsOnly: saved.removedWallsOnly, stillAllowed: saved.stillAllowed, end: saved.until });
    fill("change-error");
    if (verb === "add") grant = saved.token;
  } catch (error) {
    if (error instanceof Unanswered && write) log({ unanswered: write });
    fill("change-error", failure(error));
  }
  showLog();
  byId("change-log").scrollTop = 0;
  reveal("made");
  for (const listener of listeners) listener(grant);
}

/** @returns {Change[]} newest first */
const readLog = () => JSON.parse(sessionStorage.getItem(logItem) ?? "[]");

/** Says what happened, which may not be what was asked for. @param {Change} change */
function heading({ verb, changed, isHeld, end }) {
  const done = verb === "add" ? "granted" : "revoked";
  if (changed === undefined) return `Perhaps ${done} `;
  if (verb === "add" && end && new Date(end) <= gatewayTime()) return "Gives nothing, since its end has passed: ";
  if (changed) return verb === "add" ? "Granted " : "Revoked ";
  if (isHeld) return `Not ${done}, but held back: `;
  return verb === "add" ? "Already granted: " : "Nothing to revoke: ";
}

/**
 * @param {Change} change
 * @param {boolean} isLatest since a later change may have ended it
 */
function remainingAccess({ relationship: { subject, relation, object }, stillAllowed = [] }, isLatest) {
  const [present, past] = relation === "member" ? [" is still in ", " was still in "] : [" can still read ", " could still read "];
  return stillAllowed.length > 0 && el("div.notice.warn.still",
    el("p", name(subject), el("strong", isLatest ? present : past), name(object), ", through:"),
    ...stillAllowed.map((way) => el("p", inWords(way), " ", isLatest && button("link.danger", "Revoke", () => confirmChange("remove", way)))));
}

/** @param {{relationship: Relationship}} change */
const keyOf = ({ relationship }) => JSON.stringify([relationship.subject, relationship.relation, relationship.object]);

/**
 * Returns the first change's write if that got no answer, after the earlier tries at it that got none.
 * @param {Change[]} log newest first
 */
function unansweredTries(log) {
  const tries = [];
  for (const change of log.filter((other) => keyOf(other) === keyOf(log[0]) && other.changed !== false)) {
    if (change.verb !== log[0].verb || !change.unanswered) break;
    tries.unshift(change.unanswered);
  }
  return tries;
}

/** Only a relationship's latest real change can be undone. */
function showLog() {
  const superseded = new Set();
  fill("change-log", ...readLog().map((change, i, log) => {
    const { verb, relationship, changed, isHeld, wasWallsOnly, end, time } = change;
    const key = keyOf(change);
    const undoable = changed !== false && !wasWallsOnly && !superseded.has(key);
    if (changed !== false) superseded.add(key);
    return el("li",
      el("div", el("b", heading(change)), inWords({ ...relationship, until: end ?? relationship.until }),
        verb === "add" && !!changed && !end && !relationship.until && ", with no end", el("span.faint", ` ${time} UTC`),
        wasWallsOnly && el("p.faint", "It was walls-only, so there is no grant to give back."),
        isHeld && el("p.faint", changed ? "The walls and level that came with it stay, until picket lift ends them." : "picket lift lists it, with the reason.")),
      undoable && changed === undefined && button("undo.again", "Send again", () => confirmChange(verb, relationship)),
      undoable && (verb === "add" ? button("undo", "Revoke", () => confirmChange("remove", relationship))
        : button("undo", "Grant back", () => confirmChange("add", relationship, unansweredTries(log.slice(i))))),
      remainingAccess(change, i === 0));
  }));
}
