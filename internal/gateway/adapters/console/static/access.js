// Draws why a user may or may not see a document, as a path from the one to the other.

import { call, may, misspelt } from "./api.js";
import { confirmChange, onChange } from "./changes.js";
import { button, byId, count, el, field, fill, onSubmit, plural, reveal, utc } from "./dom.js";
import { live } from "./live.js";
import { decode, inFull } from "./snapshot.js";

const mostGroups = 12;

/** What held at a past snapshot never changes. */
const explanation = live((notice) => fill("explanation", notice), () => (isPast ? 3600_000 : 1000), "view-search");
let isPast = false;
let mayRevoke = false;

/** @param {Caller} caller */
export function startAccess(caller) {
  mayRevoke = may(caller, "permissions");
  onSubmit("explain-form", () => explain(field("explain-user").value, field("explain-doc").value, field("explain-at").value.trim()));
  onChange(explanation.repeat);
  forgetExplanation();
}

export function forgetExplanation() {
  explanation.ask();
  for (const id of ["explain-user", "explain-doc", "explain-at"]) field(id).value = "";
  fill("explanation", el("p.empty", "Press “Why?” on a result, or name any document."));
}

/**
 * @param {string} user
 * @param {string} documentId
 * @param {string} snapshot a token, or "" for now
 */
export async function explain(user, documentId, snapshot) {
  isPast = snapshot !== "";
  field("explain-user").value = user;
  field("explain-doc").value = documentId;
  field("explain-at").value = snapshot;
  /** It is empty once both names are known, which they then stay. @type {string | undefined} */
  let doubt;
  let verdict = "";
  reveal("explanation");
  await explanation.ask(async () => {
    const found = await call("AuditService/Explain", { user, documentId, snapshot });
    const at = await decode(found.snapshot);
    const before = verdict;
    verdict = JSON.stringify([found.allowed, found.version, found.retractedChunks]);
    if (verdict !== before && !isPast) dispatchEvent(new Event("verdict")); // so that no result contradicts it
    doubt = found.allowed || doubt === "" ? "" : await misspelt(`user:${user}`, `doc:${documentId}`);
    return () => fill("explanation", el("div", !!doubt && el("p.notice.warn", doubt)), ...draw(`user:${user}`, found, isPast), el("p.faint", inFull(at)));
  });
  if (document.activeElement === byId("explanation")) byId("access").scrollIntoView({ block: "nearest" }); // it has grown
}

/**
 * @param {string} user
 * @param {Explanation} found
 * @param {boolean} past
 */
function draw(user, found, past) {
  const { allowed, grants = [], denials = [] } = found;
  const [shortest, ...others] = grants.map((path) => drawPath(path, "viewer of", allowed ? "grants" : "overruled", mayRevoke && !past && Boolean(allowed)));
  return [
    el(`div.verdict.${allowed ? "good" : "bad"}`,
      el("b", (allowed ? "Allowed" : "Denied") + (past ? " at that snapshot" : "")), el("span", facts(found))),
    ...denials.map((denial) => el("div.denial", el("p", denial.message), drawDenial(user, found, denial))),
    shortest && !allowed && el("p.faint", "That overrules this grant:"),
    shortest,
    others.length > 0 && el("details", el("summary", plural(others.length, "more grant") + (allowed ? ", each enough alone" : "")), ...others),
  ];
}

/** @param {Explanation} found */
function facts({ version, userLevel, requiredLevel, retractedChunks, expiresAt }) {
  return [
    version && `version ${version}`,
    requiredLevel && `level ${userLevel ?? 0}, needs ${requiredLevel}`,
    retractedChunks && `${plural(retractedChunks.length, "chunk")} retracted`,
    expiresAt && `expiry ${expiresAt}`,
  ].filter(Boolean).join(" · ");
}

/**
 * @param {string} user
 * @param {Explanation} found
 * @param {Denial} denial
 */
function drawDenial(user, found, { kind, path }) {
  if (kind === "KIND_NO_GRANT") return drawGap(user, found);
  if (kind === "KIND_REQUIRES") return path && drawPath(path, "is not in a group required by", "forbids", false);
  const label = kind === "KIND_WALL" ? "blocked from" : `has level ${found.userLevel ?? 0}, needs ${found.requiredLevel}`;
  return path && drawPath(path, label, "forbids", false);
}

/** @param {string} ref as in "group:claims" */
function chip(ref) {
  const colon = ref.indexOf(":");
  return el("span.chip", el("small", ref.slice(0, colon)), el("bdi", ref.slice(colon + 1)));
}

/** @param {...(string | Node)} refs */
const stop = (...refs) => el("li.stop", ...refs.map((ref) => (typeof ref === "string" ? chip(ref) : ref)));

/**
 * @param {string} label
 * @param {Relationship | false} revocable
 */
function step(label, revocable) {
  return el("li.step", el("span", label), revocable && button("link.danger.revoke", "Revoke", () => confirmChange("remove", revocable)));
}

/** From the outermost folder down to the document. @param {string[]} objects */
const descent = (objects) => objects.toReversed().flatMap((object, i) => [i > 0 && step("contains", false), stop(object)]);

/**
 * @param {AccessPath} path
 * @param {string} label of the relationship where its two halves meet
 * @param {"grants" | "overruled" | "forbids"} effect
 * @param {boolean} revocable
 */
function drawPath({ principals, objects, until }, label, effect, revocable) {
  const ascent = principals.flatMap((group, i) => [
    i > 0 && step("member of", revocable && { object: group, relation: "member", subject: principals[i - 1] }),
    stop(group),
  ]);
  const meeting = step(label, revocable && { object: objects[objects.length - 1], relation: "viewer", subject: principals[principals.length - 1] });
  meeting.classList.add("meeting");
  return el(`ol.path.${effect}`, ...ascent, meeting, ...descent(objects), !!until && el("li.step.until", `until ${utc(until)}`));
}

/**
 * Draws the user's groups and the document's chain, which nothing joins.
 * @param {string} user
 * @param {Explanation} found
 */
function drawGap(user, { groups = [], chain }) {
  const more = groups.length > mostGroups ? [el("span.faint", `and ${count(groups.length - mostGroups)} more`)] : [];
  return el("ol.path.forbids", stop(user),
    groups.length > 0 && step("belongs to", false),
    groups.length > 0 && stop(...groups.slice(0, mostGroups), ...more),
    el("li.step.meeting", el("span", "no grant")),
    ...descent(chain));
}
