// Calls the gateway's API with the tab's credential.

const keyItem = "picket.key";
const patienceMs = 15_000;

/** A write that ends this way may have been applied. */
export class Unanswered extends Error {}

export const hasKey = () => sessionStorage.getItem(keyItem) !== null;

/** Starts a new session, which inherits nothing. @param {string} key */
export function setKey(key) {
  sessionStorage.clear();
  sessionStorage.setItem(keyItem, key.trim());
}

/** Exchanges a link's code for its credential, which works once. @param {string} code */
export async function redeem(code) {
  const headers = { "Picket-Link-Code": encodeURIComponent(code) };
  const response = await fetch("redeem", { method: "POST", headers, signal: AbortSignal.timeout(patienceMs) });
  if (!response.ok) throw new Error("This link has been used, or has expired. picket console prints a new one.");
  return response.text();
}

/** @returns {Promise<Login | undefined>} */
export const provider = () => fetch("provider").then((response) => (response.ok ? response.json() : undefined), () => undefined);

/** @param {string} why */
export function endSession(why) {
  sessionStorage.clear();
  sessionStorage.setItem("picket.why", why);
}

/**
 * Loading the page again leaves nothing that the credential was shown. That waits for the gateway, so the screen is cleared first.
 * @param {string} why
 */
export function signOut(why) {
  endSession(why);
  document.body.replaceChildren("Signed out.");
  location.reload();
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

/**
 * @template {keyof Procedures} P
 * @param {P} procedure
 * @param {Procedures[P][0]} request
 * @returns {Promise<Procedures[P][1]>}
 */
export async function call(procedure, request) {
  const key = sessionStorage.getItem(keyItem) ?? "";
  const response = await fetch(`../picket.v1.${procedure}`, {
    method: "POST",
    // Only ASCII may stand in a header, and every credential is.
    headers: { "Content-Type": "application/json", Authorization: `Bearer ${key.replace(/[^ -~]/g, "?")}` },
    body: JSON.stringify(request),
    signal: AbortSignal.timeout(patienceMs),
  }).catch(() => {
    throw new Unanswered("The gateway doesn't answer. Every gateway serves this console: try another.");
  });
  if (response.ok) return response.json().catch(() => Promise.reject(new Unanswered("The gateway's answer broke off.")));
  const { message = `HTTP ${response.status}` } = await response.json().catch(() => ({}));
  if (response.status === 401) signOut(`Not signed in: ${message.split("; send")[0]}.`);
  const reason = response.headers.get("Picket-Reason");
  throw new (response.status >= 500 ? Unanswered : Error)(`Refused${reason ? ` (${reason})` : ""}: ${message}`);
}

/** Keeps the answer about a misspelt name from passing for the truth about the right one. @param {string[]} names */
export async function misspelt(...names) {
  const { unknown = [] } = await call("PermissionService/CheckNames", { names });
  return unknown.map(({ name, similar }) => `Nothing has ever named “${name}”.${similar ? ` Did you mean “${similar}”?` : ""}`).join(" ");
}
