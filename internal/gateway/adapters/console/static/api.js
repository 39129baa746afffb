// Calls the gateway's API with the tab's credential.

import { el } from "./dom.js";

const keyItem = "picket.key";
const signedOutItem = "picket.signed-out";
export const timeoutMs = 15_000;
/** While a call is unanswered, the gateway must show this often that it is there. It ends any call by longestCallMs. */
const [probeEveryMs, probeTimeoutMs, longestCallMs] = [5000, 10_000, 300_000];

let isLeaving = false;
let lastAnswered = "";
/** What the latest answer knew. With it, a write that arrives after the page has given up undoes no later one. */
let basis = "none";
/** A write that others have overtaken is sent with a newer basis this often. */
const mostRebased = 10;

/** A write that ends this way may have been applied. */
export class Unanswered extends Error {}

export const hasKey = () => sessionStorage.getItem(keyItem) !== null;

/** Reports whether the credential is a member of staff's. That is a JWT, of three parts, which no key has. */
export const hasToken = () => sessionStorage.getItem(keyItem)?.split(".").length === 3;

/** Starts a new session, which inherits nothing. @param {string} key */
export function setKey(key) {
  sessionStorage.clear();
  sessionStorage.setItem(keyItem, key.trim());
}

/** Exchanges a link's code for its credential, which works once. @param {string} code */
export async function redeem(code) {
  const headers = { "Picket-Link-Code": encodeURIComponent(code) };
  const response = await fetch("redeem", { method: "POST", headers, signal: AbortSignal.timeout(timeoutMs) }).catch(() => {
    throw new Error("The gateway that made this link doesn't answer. picket console prints a new one.");
  });
  if (!response.ok) throw new Error("This link has been used, or has expired. picket console prints a new one.");
  return response.text();
}

/**
 * Returns nothing if staff sign-in is not set up.
 * @returns {Promise<Login | undefined>}
 */
export async function provider() {
  const response = await fetch("provider", { signal: AbortSignal.timeout(timeoutMs) }).catch(() => {
    throw new Error("the gateway doesn't answer");
  });
  if (response.status === 404) return undefined;
  if (!response.ok) throw new Error((await response.text()).trim());
  return response.json();
}

/**
 * The provider's own session outlasts ours, and the tab. So the browser remembers that a member of staff has signed out,
 * until the provider has asked who is there.
 */
export const staffSignedOut = {
  get: () => localStorage.getItem(signedOutItem) !== null,
  set: () => localStorage.setItem(signedOutItem, ""),
  clear: () => localStorage.removeItem(signedOutItem),
};

/** @param {string} why */
export function endSession(why) {
  sessionStorage.clear();
  sessionStorage.setItem("picket.why", why);
}

/**
 * Loading the page again leaves nothing that a credential was shown. That waits for the gateway, so the screen is cleared
 * first. The old page's calls then come to nothing, since a late refusal would end the next session.
 * @param {string} meanwhile
 */
export function reload(meanwhile) {
  isLeaving = true;
  document.body = el("body", el("p.empty", meanwhile));
  location.reload();
}

/** @param {string} why */
export function signOut(why) {
  endSession(why);
  reload("Signed out.");
}

/** Returns, once, why the last session ended. */
export function whySignedOut() {
  const why = sessionStorage.getItem("picket.why");
  sessionStorage.removeItem("picket.why");
  return why;
}

/**
 * @param {Caller} caller
 * @param {string} scope
 */
export const may = (caller, scope) => caller.scopes.includes(scope) || caller.scopes.includes("admin");

/** The time of the gateway's latest answer, by its own clock. */
export const gatewayTime = () => new Date(lastAnswered);

/**
 * An audit may take minutes, so a slow call is given up only if the gateway answers nothing else either.
 * @param {AbortController} pending
 */
function watchGateway(pending) {
  const probe = () => fetch("icon.svg", { method: "HEAD", signal: AbortSignal.timeout(probeTimeoutMs) }).catch(() => pending.abort());
  const probing = setInterval(probe, probeEveryMs);
  const limit = setTimeout(() => pending.abort(), longestCallMs);
  return () => {
    clearInterval(probing);
    clearTimeout(limit);
  };
}

/**
 * @param {string} procedure
 * @param {string} body
 * @param {AbortSignal} signal
 */
async function post(procedure, body, signal) {
  // Only ASCII may stand in a header, and every credential is.
  const Authorization = `Bearer ${(sessionStorage.getItem(keyItem) ?? "").replace(/[^ -~]/g, "?")}`;
  for (let rebased = 0; ; rebased++) {
    const headers = { "Content-Type": "application/json", Authorization, "Picket-Basis": basis };
    const response = await fetch(`../picket.v1.${procedure}`, { method: "POST", headers, body, signal });
    basis = response.headers.get("Picket-Basis") ?? basis;
    if (response.headers.get("Picket-Reason") !== "STALE_BASIS" || rebased === mostRebased) return response;
  }
}

/**
 * @template {keyof Procedures} P
 * @param {P} procedure
 * @param {Procedures[P][0]} request
 * @param {AbortSignal} [unwanted] ends the call
 * @returns {Promise<Procedures[P][1]>}
 */
export async function call(procedure, request, unwanted) {
  const never = new Promise(() => {});
  if (isLeaving) return never;
  const pending = new AbortController();
  const stopWatching = watchGateway(pending);
  const signal = unwanted ? AbortSignal.any([pending.signal, unwanted]) : pending.signal;
  const response = await post(procedure, JSON.stringify(request), signal).catch(() => undefined);
  const body = await response?.json().catch(() => undefined);
  stopWatching();
  if (isLeaving) return never;
  if (!response) throw new Unanswered("The gateway doesn't answer. Every gateway serves this console: try another.");
  lastAnswered = response.headers.get("Date") ?? lastAnswered;
  if (response.ok) return body ?? Promise.reject(new Unanswered("The gateway's answer broke off."));
  const message = body?.message ?? `HTTP ${response.status}`;
  if (response.status === 401) {
    signOut(`Not signed in: ${message.split("; send")[0]}.`);
    return never;
  }
  const reason = response.headers.get("Picket-Reason");
  throw new (response.status >= 500 ? Unanswered : Error)(`Refused${reason ? ` (${reason})` : ""}: ${message}`);
}

/** Keeps the answer about a misspelt name from passing for the truth about the right one. @param {string[]} names */
export async function misspelt(...names) {
  // Somebody who types "user:ana" where an id is wanted asks about "user:user:ana".
  const typedOnce = (/** @type {string} */ name) => name.replace(/^(\w+:)\1(?=.)/, "$1");
  const { unknown = [] } = await call("PermissionService/CheckNames", { names: [...new Set([...names, ...names.map(typedOnce)])] });
  const similarTo = new Map(unknown.map(({ name, similar }) => [name, similar]));
  return names.filter((name) => similarTo.has(name)).map((name) => {
    const meant = typedOnce(name);
    if (!similarTo.has(meant)) return `Nothing has ever named “${name}”. Did you mean “${meant.slice(meant.indexOf(":") + 1)}”, without its type?`;
    const similar = similarTo.get(name) ?? similarTo.get(meant);
    return `Nothing has ever named “${name}”.${similar ? ` Did you mean “${similar}”?` : ""}`;
  }).join(" ");
}
