// The analyst's unsent contract: its storage in the tab, and its encoding for the API.

import { escapeCharacter } from "../core/dom.js";
import { createRandomId } from "../core/http.js";
import { session } from "../core/session.js";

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
