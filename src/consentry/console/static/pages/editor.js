import { createId, path, request } from "../api.js";
import {
  createBadge,
  createCard,
  createChips,
  createError,
  createField,
  createForm,
  createHeading,
  createTable,
} from "../components.js";
import { createElement as h, setChildren } from "../dom.js";
import { createFlowDiagram, createFlowList, createSentences } from "../flows.js";
import { createColumnList, groupTables } from "./catalog.js";

const DRAFT_KEY = "consentry.draft";
const SQL_PLACEHOLDER = `SELECT account_id, sum(amount) AS total
FROM alliance.transactions
WHERE amount >= $min_amount
GROUP BY account_id`;
const TERMS_PLACEHOLDER = `parameters: {min_amount: 900}
valid_for: 24h
conditions: {min_group_size: 3}`;

export async function renderEditor({ signal }) {
  const draft = JSON.parse(sessionStorage.getItem(DRAFT_KEY)) ?? { owners: [] };
  const [output, catalog] = [h("div"), h("div", h("p.muted", "Loading…"))];
  const owners = h("div.choices");
  // Submitting an unchanged draft again, after a lost response, must not start a second run.
  let idempotencyKey = createId();

  async function sendDraft(_, submitter) {
    const body = createDocument(readDraft(form));
    if (submitter.value === "explain") {
      setChildren(
        output,
        createExplanation(await request("POST", "/explanations", { body, signal })),
      );
      output.scrollIntoView({ behavior: "smooth" });
    } else {
      const run = await request("POST", "/runs", {
        body,
        query: { idempotency_key: idempotencyKey },
      });
      location.hash = path`#/runs/${run.run_id}`;
    }
  }

  const createInput = (selector, name, properties) =>
    h(selector, { name, value: draft[name] ?? "", ...properties });
  const createCodeInput = (name, properties) =>
    createInput("textarea.code", name, { spellcheck: false, ...properties });
  const explainButton = h("button", { value: "explain", title: "Ctrl+Enter" }, "Explain");
  const form = createForm(
    output,
    sendDraft,
    h(
      "div.row",
      createField("Title", createInput("input", "title", { required: true })),
      createField(
        "Purpose",
        createInput("input", "purpose", { required: true, placeholder: "fraud_investigation" }),
      ),
      createField("Case reference", createInput("input", "case_reference")),
    ),
    h("fieldset", h("legend", "Owners"), owners),
    createField(
      "SQL",
      createCodeInput("sql", { rows: 11, required: true, placeholder: SQL_PLACEHOLDER }),
    ),
    createField(
      "Other terms (YAML)",
      createCodeInput("terms", { rows: 3, placeholder: TERMS_PLACEHOLDER }),
      "Optional: parameters, recipients, escrows, valid_for, max_runs, legal_basis, conditions, reuse.",
    ),
    h(
      "div.actions",
      explainButton,
      h("button.primary", { value: "submit" }, "Submit for approval"),
    ),
  );
  form.oninput = () => {
    idempotencyKey = createId();
    sessionStorage.setItem(DRAFT_KEY, JSON.stringify(readDraft(form)));
    output.classList.add("stale");
  };
  form.addEventListener("submit", () => output.classList.remove("stale"));
  form.onkeydown = (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey))
      form.requestSubmit(explainButton);
  };

  const showOwners = (members) =>
    setChildren(
      owners,
      members.map((value) =>
        h(
          "label",
          h("input", {
            type: "checkbox",
            name: "owners",
            value,
            checked: draft.owners.includes(value),
          }),
          value,
        ),
      ),
    );
  // The roster is local. The catalogs come from other members, so the form does not wait for them.
  showOwners((await request("GET", "/health", { signal })).peers.map((peer) => peer.member));
  request("GET", "/catalogs", { signal }).then(
    (catalogs) => setChildren(catalog, groupTables(catalogs).map(createCatalogEntry)),
    (error) => setChildren(catalog, createError(error)),
  );
  return [
    createHeading(
      "New analysis",
      "Explain shows exactly what would leave each owner. It proposes nothing.",
    ),
    h("div.split", createCard(null, form), createCard("Catalog", catalog)),
    output,
  ];
}

function readDraft(form) {
  const data = new FormData(form);
  return { ...Object.fromEntries(data), owners: data.getAll("owners") };
}

/** Return YAML. The user's own text comes first, so that the line numbers in an error match it. */
function createDocument({ terms, ...fields }) {
  const entries = Object.entries(fields).filter(([, value]) => value !== "");
  return [terms, ...entries.map(([name, value]) => `${name}: ${JSON.stringify(value)}`)].join("\n");
}

function createCatalogEntry({ name, variants }) {
  return h(
    "details",
    h("summary", h("code", `alliance.${name}`)),
    variants.map(({ columns, members }) => [
      variants.length > 1 && createChips(members),
      createColumnList(columns),
    ]),
  );
}

function createExplanation(explanation) {
  const decisionColumns = {
    Approver: (decision) => decision.member,
    Expected: (decision) => createBadge(decision.action),
    Why: (decision) => decision.message,
  };
  const {
    flows,
    escrows,
    recipients,
    result_columns: columns,
    reused_intermediates: reused,
  } = explanation;
  return [
    createCard("Flows", createFlowDiagram(flows, escrows, recipients), createFlowList(flows)),
    h(
      "div.split",
      h(
        "div",
        createCard("Approvals", createTable(decisionColumns, explanation.expected_decisions)),
        createCard("Terms", createSentences(explanation.summary)),
      ),
      h(
        "div",
        columns.length > 0 && createCard("Result columns", createColumnList(columns)),
        reused.length > 0 && createCard("Saved steps that would be reused", createChips(reused)),
      ),
    ),
  ];
}
