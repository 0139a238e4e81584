// The analyst's unsent contract: its storage in the tab, and its encoding for the API.

import { escapeCharacter } from "../core/dom.js";
import { createRandomId, encodeQuery } from "../core/http.js";
import { callApi, session } from "../core/session.js";
import { loadValue, storeValue } from "../core/storage.js";

// Characters that JSON leaves unescaped, and that YAML rejects or reads as a line break.
const YAML_SPECIAL_CHARACTERS = /[\x7f-\x9f\u2028\u2029\ufeff\ufffe\uffff]/g;

const RECEIVED_DRAFT_KEY = "receivedDraft";
const STORAGE_NAME = "draft";

export function loadDraft() {
  const emptyDraft = {
    title: "",
    purpose: "",
    case_reference: "",
    owners: [session.member],
    sql: "",
    terms: "",
  };
  const stored = loadValue(STORAGE_NAME) ?? storeDraft(emptyDraft);
  const text = sessionStorage.getItem(RECEIVED_DRAFT_KEY);
  if (text === null) return stored;
  sessionStorage.removeItem(RECEIVED_DRAFT_KEY);
  const received = JSON.parse(text); // With its nonce, in case the failed node recorded a submission
  const entries = Object.entries({ ...emptyDraft, nonce: stored.nonce }).map(([name, value]) => [
    name,
    received[name]?.constructor === value?.constructor ? received[name] : value,
  ]);
  return storeDraft(Object.fromEntries(entries));
}

/** A draft without a `nonce` gets a new one. */
export function storeDraft(draft) {
  const stored = { ...draft, nonce: draft.nonce ?? createRandomId() };
  storeValue(STORAGE_NAME, stored);
  return stored;
}

/** Submit `draft`. Equal text starts one run, until the node has confirmed a submission. */
export async function submitDraft(draft) {
  const body = encodeDraft(draft);
  const bytes = new TextEncoder().encode(`${loadDraft().nonce}${body}`);
  const key = new BigUint64Array(await crypto.subtle.digest("SHA-256", bytes)).join("-");
  const run = await callApi("POST", "runs", { query: { idempotency_key: key }, body });
  const current = loadDraft(); // The analyst may have started another draft meanwhile.
  storeDraft({ ...current, nonce: null, isSubmitted: encodeDraft(current) === body });
  return run;
}

export function hasUnsentDraft() {
  const { isSubmitted, sql, terms } = loadDraft();
  return !isSubmitted && Boolean(sql || terms);
}

/** Replace the draft with a contract document in YAML or JSON. */
export async function importDraft(text) {
  storeDraft(await callApi("POST", "draft-forms", { body: text }));
}

/** Return the current route for another node, whose origin cannot read this tab's storage. */
export function getTransferRoute() {
  const draft = loadDraft();
  const isEditing = document.querySelector("[name=sql]") !== null;
  if (!isEditing && !hasUnsentDraft()) return location.hash;
  const route = isEditing ? "#/analysis" : location.hash || "#/";
  const query = encodeQuery({ draft: JSON.stringify(draft) });
  return route.includes("?") ? `${route}&${query.slice(1)}` : `${route}${query}`;
}

/** Give up the nonce, since this origin cannot see another node confirm a submission with it. */
export function renewNonce() {
  storeDraft({ ...loadDraft(), nonce: null });
}

/** Move a draft out of the URL. It waits for `loadDraft`, which follows the sign-in. */
export function receiveDraft() {
  const [, route, query] = location.hash.match(/^(.*)[?&](draft=[^&]*)$/) ?? [];
  if (!query) return;
  sessionStorage.setItem(RECEIVED_DRAFT_KEY, new URLSearchParams(query).get("draft"));
  history.replaceState(null, "", route);
}

/** Return YAML. `terms` comes first and unchanged, so its numbers and line numbers stay exact. */
export function encodeDraft({ title, purpose, case_reference, owners, sql, terms }) {
  const lines = Object.entries({ title, purpose: purpose.trim(), case_reference, owners, sql })
    .filter(([, value]) => value !== "")
    .map(
      ([name, value]) =>
        `${name}: ${JSON.stringify(value).replace(YAML_SPECIAL_CHARACTERS, escapeCharacter)}`,
    );
  return [terms, ...lines].join("\n");
}
