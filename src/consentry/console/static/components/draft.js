// The analyst's unsent contract: its storage in the tab, and its encoding for the API.

import { escapeCharacter } from "../core/dom.js";
import { createRandomId, encodeQuery } from "../core/http.js";
import { callApi, session } from "../core/session.js";

// Characters that JSON leaves unescaped, and that YAML rejects or reads as a line break.
const YAML_SPECIAL_CHARACTERS = /[\x7f-\x9f\u2028\u2029\ufeff\ufffe\uffff]/g;

const getStorageKey = () => `draft/${session.name}`;

export function loadDraft() {
  const emptyDraft = {
    title: "",
    purpose: "",
    case_reference: "",
    owners: [session.member],
    sql: "",
    terms: "",
  };
  return JSON.parse(sessionStorage.getItem(getStorageKey())) ?? storeDraft(emptyDraft);
}

/** Each stored version has its own idempotency key, so a repeated submission starts one run. */
export function storeDraft(draft) {
  const stored = { ...draft, idempotencyKey: createRandomId() };
  sessionStorage.setItem(getStorageKey(), JSON.stringify(stored));
  return stored;
}

/** Replace the draft with a contract document in YAML or JSON. */
export async function importDraft(text) {
  storeDraft(await callApi("POST", "draft-forms", { body: text }));
}

/** Return the current route for another node, whose origin cannot read this tab's storage. */
export function getTransferRoute() {
  if (document.querySelector("[name=sql]") === null) return location.hash;
  return `#/analysis${encodeQuery({ draft: JSON.stringify(loadDraft()) })}`;
}

/** Keeps the idempotency key, in case the failed node had recorded the submission. */
export function receiveDraft(text) {
  history.replaceState(null, "", "#/analysis");
  const received = JSON.parse(text);
  const entries = Object.entries(loadDraft()).map(([name, value]) => [
    name,
    received[name]?.constructor === value.constructor ? received[name] : value,
  ]);
  sessionStorage.setItem(getStorageKey(), JSON.stringify(Object.fromEntries(entries)));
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
