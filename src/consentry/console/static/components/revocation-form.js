// Chooses a scope, previews what its revocation stops, and revokes it.

import { setChildren, tags } from "../core/dom.js";
import { formatNumber } from "../core/format.js";
import { createRandomId } from "../core/http.js";
import { callApi, hasRole, session } from "../core/session.js";
import { createField, createForm, createSelect } from "./forms.js";
import { createNotice } from "./notices.js";
import { createBulletList, createCard, createContractLink, createStatistics } from "./widgets.js";

const { button, code, datalist, div, h3, input, label, option, p, textarea } = tags;

const SCOPE_LABELS = {
  contract: "One contract",
  table: "One of our tables",
  purpose: "A purpose",
  counterparty: "A counterparty",
  escrow: "An escrow",
  rule: "A policy rule or template",
  retention: "Only what escrows retain of a table",
};

async function listScopeNames(kind) {
  if (kind === "table" || kind === "retention") {
    return (await callApi("GET", "tables")).map((table) => table.name);
  }
  if (kind === "counterparty" || kind === "escrow") {
    return (await callApi("GET", "roster")).entries.map((entry) => entry.member.name);
  }
  if (kind === "rule") {
    const { rules = [], templates = [] } = (await callApi("GET", "policy")).policy;
    return [...rules, ...templates].map((rule) => rule.name);
  }
  return [];
}

function createPreview(scope, preview) {
  const contracts = [...preview.contracts, ...preview.pending_contracts];
  const hiddenCount = preview.contract_count + preview.pending_count - contracts.length;
  return [
    h3(`Revoking ${scope.kind} `, code(scope.name), " would stop"),
    createStatistics({
      "Approved contracts": formatNumber(preview.contract_count),
      "Pending contracts": formatNumber(preview.pending_count),
      "Open permits (work in flight)": formatNumber(preview.open_permit_count),
    }),
    contracts.length === 0
      ? createNotice(
          "warning",
          "No approved or pending contract matches. Check the spelling.",
          "To block future contracts in a scope that we do not know yet, revoke it in advance.",
        )
      : div(
          { class: "scroll-box" },
          createBulletList([
            ...contracts.map(([id, title]) => createContractLink(id, title)),
            ...(hiddenCount ? [`and ${formatNumber(hiddenCount)} more`] : []),
          ]),
        ),
    p(
      { class: "muted" },
      `Once it is acknowledged, no covered data leaves ${session.member} and no result derived from it is delivered. Covered approvals never come back, even after a reinstatement.`,
    ),
  ];
}

function describeCoverage(covered) {
  if (!covered) return "";
  const counts = [covered.contract_count, covered.pending_count].map(formatNumber);
  return ` It covered ${counts[0]} approved and ${counts[1]} pending contracts.`;
}

/** `onChange` is called once a revocation is recorded. */
export async function createRevocationCard(initialScope, signal, onChange) {
  const outcome = div({ class: "stack" });
  const suggestions = datalist({ id: "scope-names" });
  const kindSelect = createSelect("kind", SCOPE_LABELS, initialScope.kind);
  const nameInput = input({
    name: "name",
    required: true,
    list: suggestions.id,
    autocomplete: "off",
    value: initialScope.name,
  });

  async function revokeScope(scope, fields) {
    const body = { ...scope, ...fields, wait_seconds: 1, idempotency_key: createRandomId() };
    while (!signal.aborted) {
      try {
        const { covered } = await callApi("POST", "revocations", { body });
        setChildren(
          outcome,
          createNotice(
            "success",
            "The revocation is acknowledged.",
            `Nothing covered by ${scope.kind} ${scope.name} is released or delivered any more.${describeCoverage(covered)}`,
          ),
        );
        return onChange();
      } catch (error) {
        if (error.code !== "revocation_pending") throw error;
        if (error.isRecorded) {
          setChildren(
            outcome,
            createNotice(
              "info",
              "The revocation is recorded, and continues even if you leave.",
              "Rely on it only once the list below shows it as acknowledged.",
            ),
          );
          return onChange();
        }
      }
    }
  }

  async function showPreview(scope) {
    setChildren(outcome);
    const preview = await callApi("GET", "revocations/preview", { query: scope, signal });
    // In a textarea, Enter cannot submit the irreversible form.
    const reasonField = createField(
      "Reason, for the audit log",
      textarea({ name: "reason", rows: 1, maxlength: 2000 }),
    );
    setChildren(
      outcome,
      createPreview(scope, preview),
      hasRole("officer") &&
        createForm(
          ({ reason, in_advance }) => revokeScope(scope, { reason, in_advance: !!in_advance }),
          preview.contract_count + preview.pending_count === 0 &&
            label(input({ type: "checkbox", name: "in_advance" }), " Revoke in advance"),
          div({ class: "filters" }, reasonField, button({ class: "destructive" }, "Revoke now")),
        ),
    );
  }

  async function updateSuggestions() {
    const names = await listScopeNames(kindSelect.value);
    setChildren(
      suggestions,
      names.map((value) => option({ value })),
    );
  }

  const scopeForm = createForm(
    showPreview,
    div(
      { class: "filters" },
      createField("Scope", kindSelect),
      createField("Name or id", nameInput),
      button("Preview"),
    ),
    suggestions,
  );
  const clearOutcome = () => setChildren(outcome);
  scopeForm.addEventListener("input", clearOutcome);
  kindSelect.addEventListener("change", updateSuggestions);
  await updateSuggestions();
  if (initialScope.name) await showPreview({ kind: kindSelect.value, name: initialScope.name });
  return Object.assign(createCard("Withdraw approvals", scopeForm, outcome), { clearOutcome });
}
