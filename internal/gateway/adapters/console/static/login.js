// Gets an ID token from the provider, by the authorization code flow with PKCE (RFC 7636). The gateway checks the token.

import { endSession, provider, setKey, staffSignedOut, timeoutMs } from "./api.js";

const item = "picket.login";
const redirect = location.origin + location.pathname;

/** @param {ArrayBuffer | Uint8Array} bytes */
const encode = (bytes) => btoa(String.fromCharCode(...new Uint8Array(bytes))).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
const random = () => encode(crypto.getRandomValues(new Uint8Array(32)));

/** Returns where to go next. @param {Login} login */
async function begin({ clientId, authUrl }) {
  const [state, verifier, to] = [random(), random(), new URL(authUrl)];
  sessionStorage.setItem(item, JSON.stringify({ state, verifier }));
  const challenge = encode(await crypto.subtle.digest("SHA-256", new TextEncoder().encode(verifier)));
  for (const [name, value] of Object.entries({
    client_id: clientId, redirect_uri: redirect, response_type: "code", scope: "openid email profile",
    state, code_challenge: challenge, code_challenge_method: "S256",
    ...(staffSignedOut.get() && { prompt: "login", max_age: "0" }),
  })) to.searchParams.set(name, value);
  return to.href;
}

/**
 * @param {Login} login
 * @param {URLSearchParams} reply
 */
async function finish({ clientId, tokenUrl }, reply) {
  const { state, verifier } = JSON.parse(sessionStorage.getItem(item) ?? "{}");
  if (!state || reply.get("state") !== state) throw new Error("it was not begun in this tab");
  if (!reply.has("code")) throw new Error(reply.get("error_description") ?? reply.get("error") ?? "the provider gave no code");
  const body = new URLSearchParams({
    grant_type: "authorization_code", client_id: clientId, redirect_uri: redirect, code: reply.get("code") ?? "", code_verifier: verifier,
  });
  const response = await fetch(tokenUrl, { method: "POST", body, referrerPolicy: "origin", signal: AbortSignal.timeout(timeoutMs) }).catch(() => {
    throw new Error("the provider doesn't answer, or doesn't let this page call it");
  });
  const issued = await response.json().catch(() => ({}));
  if (!issued.id_token) throw new Error(issued.error_description ?? issued.error ?? `the provider gave no token (HTTP ${response.status})`);
  setKey(issued.id_token);
  staffSignedOut.clear();
  return "./";
}

provider()
  .then((login) => {
    if (!login) throw new Error("it is not set up");
    return location.search ? finish(login, new URLSearchParams(location.search)) : begin(login);
  })
  .catch((error) => (endSession(`Sign-in failed: ${error.message}.`), "./"))
  .then((next) => location.replace(next));
