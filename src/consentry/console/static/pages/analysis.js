import { openAttachmentDialog } from "../components/attachment.js";
import { mergeCatalogs, quoteIdentifier } from "../components/catalog.js";
import {
  encodeDraft,
  importDraft,
  loadDraft,
  storeDraft,
  submitDraft,
} from "../components/draft.js";
import { createEditor } from "../components/editor.js";
import { createExplanation } from "../components/explanation.js";
import { createField, createForm, openFormDialog } from "../components/forms.js";
import { createErrorNotice, createSpinner } from "../components/notices.js";
import { createCard, createPageHeader, createSubtext } from "../components/widgets.js";
import { setChildren, tags } from "../core/dom.js";
import { encodePath } from "../core/http.js";
import { openRoute, reloadRoute } from "../core/router.js";
import { callApi } from "../core/session.js";

const { button, code, details, div, fieldset, input, kbd, label, legend, p, span, summary } = tags;

const SQL_PLACEHOLDER = `SELECT account_id, sum(amount) AS total
FROM alliance.transactions
WHERE amount >= $min_amount
GROUP BY account_id`;
const TERMS_PLACEHOLDER = `parameters: {min_amount: 900}
valid_for: 24h`;

function createOwnerPicker(members, selectedMembers) {
  // A name that is not in the roster stays selected, so that the node reports it.
  const checkboxes = [...new Set([...members, ...selectedMembers])].map((value) =>
    input({ type: "checkbox", name: "owners", value, checked: selectedMembers.includes(value) }),
  );
  function toggleAll() {
    const isChecked = checkboxes.some((checkbox) => !checkbox.checked);
    for (const checkbox of checkboxes) checkbox.checked = isChecked;
    element.dispatchEvent(new Event("input", { bubbles: true }));
  }
  const element = fieldset(
    legend("Owners"),
    div(
      { class: "row scroll-box" },
      checkboxes.map((checkbox) => label({ class: "choice" }, checkbox, checkbox.value)),
      button({ type: "button", class: "link", onclick: toggleAll }, "All or none"),
    ),
  );
  return element;
}

function createSchemaBrowser(catalogs, insertText) {
  const createItem = (text, ...content) =>
    button({ type: "button", class: "schema-item", onclick: () => insertText(text) }, content);
  return mergeCatalogs(catalogs).map(({ name, columns }) =>
    details(
      summary(name),
      createItem(`alliance.${name}`, code(`alliance.${name}`), span("all owners")),
      columns.map((column) =>
        createItem(quoteIdentifier(column.name), code(column.name), span(column.type)),
      ),
      createItem("_owner", code("_owner"), span("the row's member")),
    ),
  );
}

function openFileDialog() {
  openFormDialog({
    title: "Open a contract file",
    content: createField(
      "YAML or JSON file",
      input({ type: "file", name: "file", required: true, accept: ".yaml,.yml,.json" }),
      "It replaces the draft in the editor.",
    ),
    submitLabel: "Open",
    submit: async ({ file }) => importDraft(await file.text()).then(reloadRoute),
  });
}

export async function renderPage({ signal }) {
  let draft = loadDraft();
  const roster = await callApi("GET", "roster", { signal });
  const sqlEditor = createEditor({
    name: "sql",
    label: "SQL",
    language: "sql",
    text: draft.sql,
    placeholder: SQL_PLACEHOLDER,
  });
  const termsEditor = createEditor({
    name: "terms",
    label: "Parameters and terms",
    language: "yaml",
    text: draft.terms,
    placeholder: TERMS_PLACEHOLDER,
  });
  sqlEditor.classList.add("tall");
  const explanation = div({ "aria-live": "polite" });

  async function sendDraft(_, submitter) {
    const sentDraft = draft;
    const body = encodeDraft(draft);
    try {
      if (submitter?.value === "submit") {
        const run = await submitDraft(draft);
        if (!signal.aborted) openRoute(encodePath`#/runs/${run.run_id}`);
      } else {
        setChildren(
          explanation,
          createExplanation(await callApi("POST", "explanations", { body, signal })),
        );
        explanation.classList.toggle("stale", draft !== sentDraft);
        explanation.scrollIntoView({ block: "nearest" });
      }
    } catch (error) {
      setChildren(explanation);
      if (error.message.startsWith("sql")) sqlEditor.markError(error.message);
      else if (!error.message.startsWith("inputs")) termsEditor.markError(error.message);
      throw error;
    }
  }

  const createTextInput = (name, attributes) =>
    input({ name, value: draft[name], maxlength: 1000, ...attributes });
  const form = createForm(
    sendDraft,
    div(
      { class: "field-grid" },
      createField("Title", createTextInput("title")),
      createField(
        "Purpose",
        createTextInput("purpose", { required: true, placeholder: "fraud_investigation" }),
      ),
      createField("Case reference", createTextInput("case_reference", { placeholder: "Optional" })),
    ),
    createOwnerPicker(roster.entries.map((entry) => entry.member.name).sort(), draft.owners),
    div({ class: "field" }, span("SQL"), sqlEditor),
    div(
      { class: "field" },
      span("Parameters and terms"),
      termsEditor,
      createSubtext(
        "YAML with any other contract field: parameters, recipients, escrows, valid_for, max_runs, conditions, reuse, function.",
      ),
    ),
    div(
      { class: "row" },
      button({ value: "explain" }, "Explain"),
      button({ value: "submit", class: "primary" }, "Submit for approval"),
      p(
        { class: "subtext" },
        kbd("Ctrl"),
        " + ",
        kbd("Enter"),
        " explains. Explaining proposes nothing.",
      ),
    ),
  );
  form.addEventListener("input", () => {
    const values = new FormData(form);
    draft = storeDraft({
      ...Object.fromEntries(values),
      owners: values.getAll("owners"),
      nonce: loadDraft().nonce,
    });
    explanation.classList.add("stale");
  });
  form.addEventListener("keydown", (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) form.requestSubmit();
  });

  // The editor does not wait for the catalog, which takes a request to every member.
  const schemas = div({ class: "schemas" }, createSpinner("Loading"));
  callApi("GET", "catalogs", { signal }).then(
    (catalogs) => setChildren(schemas, createSchemaBrowser(catalogs, sqlEditor.insertText)),
    (error) => setChildren(schemas, createErrorNotice(error, "The catalog is unavailable")),
  );

  return [
    createPageHeader(
      "New analysis",
      "Write a contract. No data moves until every owner has approved it.",
      [
        button({ onclick: openAttachmentDialog }, "Attach…"),
        button({ onclick: openFileDialog }, "Open file…"),
      ],
    ),
    div(
      { class: "with-sidebar" },
      div({ class: "card" }, form),
      createCard("Tables", createSubtext("Choose a name to insert it into the SQL."), schemas),
    ),
    explanation,
  ];
}
