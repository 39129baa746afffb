// Spells out a snapshot's token.

import { call } from "./api.js";
import { button, count, el, titled, utc } from "./dom.js";

/** @typedef {Decoded & {token: string}} Snapshot */

/**
 * @param {string} token
 * @returns {Promise<Snapshot>}
 */
export async function decode(token) {
  return { token, ...(await call("TokenService/DecodeToken", { token })) };
}

/** @param {Snapshot} snapshot */
export function revisions(snapshot) {
  return titled(snapshot.token, el("span.snapshot",
    "permissions ", el("b", count(snapshot.permissionRevision)), " · versions ", el("b", count(snapshot.versionRevision))));
}

/** The revisions, the time, and a way to take the token to picket explain --at. @param {Snapshot} snapshot */
export function inFull(snapshot) {
  const copy = button("link", "copy token", async ({ target }) => {
    await navigator.clipboard.writeText(snapshot.token);
    /** @type {HTMLElement} */ (target).textContent = "copied";
  });
  return el("span", "Snapshot: ", revisions(snapshot), " · ", el("time", utc(snapshot.time ?? 0)), " ", copy);
}
