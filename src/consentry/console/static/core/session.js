// The signed-in user. The token is in sessionStorage: one tab, until that tab closes.

import { sendRequest, throwTransferError } from "./http.js";

const REQUEST_TIMEOUT_SECONDS = 60;

export const session = { member: "", name: "", roles: [], node_urls: [] };

export function getToken() {
  return sessionStorage.getItem("token");
}

export function hasRole(...roles) {
  return roles.some((role) => session.roles.includes(role));
}

/** Return the user's name as contracts write it. */
export function getQualifiedName() {
  return `${session.member}/${session.name}`;
}

/** Return the decoded response. An expired or revoked token leads back to the sign-in form. */
export async function callApi(method, path, { signal, ...options } = {}) {
  const signals = [AbortSignal.timeout(1000 * REQUEST_TIMEOUT_SECONDS), signal].filter(Boolean);
  try {
    const response = await sendRequest(getToken(), method, path, {
      ...options,
      signal: AbortSignal.any(signals),
    });
    return JSON.parse(await response.text().catch(throwTransferError), keepLargeInteger);
  } catch (error) {
    if (error.code === "unauthenticated" && session.name) location.reload();
    throw error;
  }
}

function keepLargeInteger(key, value, context) {
  return Number.isInteger(value) && !Number.isSafeInteger(value) ? context.source : value;
}

export function storeToken(token, isFromOidc) {
  sessionStorage.setItem("token", token);
  sessionStorage.setItem("isFromOidc", isFromOidc);
}

/** Move a token out of the URL: `#token=` after OIDC, `#profile_token=` from the command line. */
export function storeTokenFromUrl() {
  const fragment = new URLSearchParams(location.hash.slice(1));
  const token = fragment.get("token") ?? fragment.get("profile_token");
  if (!token) return false;
  const returnRoute = sessionStorage.getItem("returnRoute");
  sessionStorage.removeItem("returnRoute");
  history.replaceState(null, "", `/${returnRoute ?? ""}`);
  // A link must not sign the user in as someone else unnoticed. Unless this tab started the OIDC
  // sign-in, the token only fills in the form.
  if (fragment.has("token") && returnRoute !== null) storeToken(token, true);
  else if (fragment.has("profile_token")) sessionStorage.setItem("suggestedToken", token);
  return true;
}

export function takeSuggestedToken() {
  const token = sessionStorage.getItem("suggestedToken");
  sessionStorage.removeItem("suggestedToken");
  return token;
}

export function startOidcSignIn() {
  sessionStorage.setItem("returnRoute", location.hash);
  location.assign("/v1/sign-in");
}

export async function loadUser() {
  try {
    Object.assign(session, await callApi("GET", "user"));
  } catch (error) {
    if (error.code !== "unavailable") throw error;
    // A node without a majority still reports its health, which is when an operator needs it.
    const { node } = await callApi("GET", "health");
    Object.assign(session, { member: node.split("/")[0], name: "Health only" });
  }
}

export async function signOut() {
  // Only a token that the sign-in created is revoked. A profile's token has other uses.
  if (sessionStorage.getItem("isFromOidc") === "true") {
    const { name } = session;
    session.name = ""; // Otherwise a 401 for another request reloads the page and cancels this one
    try {
      await callApi("POST", "sign-out");
    } catch (error) {
      // The tab keeps a token that may still be valid, so that a repetition revokes it.
      if (error.code !== "unauthenticated") {
        session.name = name;
        throw error;
      }
    }
  }
  session.name = "";
  sessionStorage.clear();
  location.replace("/");
}
