import { createBulkDecision } from "../components/bulk-decision.js";
import { CONTRACT_COLUMNS } from "../components/contract-columns.js";
import { createField, createForm, createSelect } from "../components/forms.js";
import { createEmptyState, createErrorNotice, createNoMatchState } from "../components/notices.js";
import { createLocalPagedTable, createPagedTable } from "../components/tables.js";
import { createPageHeader, createTime } from "../components/widgets.js";
import { tags } from "../core/dom.js";
import { formatLabel, formatNumber, formatTitle } from "../core/format.js";
import { encodeQuery } from "../core/http.js";
import { openRoute } from "../core/router.js";
import { callApi, hasRole, session } from "../core/session.js";

const { a, button, div, input } = tags;

// The filter that selects one group of each field
const GROUP_FILTERS = {
  requester: "requester",
  user: "requester",
  purpose: "purpose",
  template: "template_hash",
};

function createFilterForm(filters, groupField) {
  const labels = Object.keys(GROUP_FILTERS).map((name) => [name, formatLabel(name)]);
  const createInput = (name) => input({ name, value: filters[name] });
  return createForm(
    (values) => openRoute(`#/inbox${encodeQuery(values)}`),
    div(
      { class: "filters" },
      createField("Requester", createInput("requester")),
      createField("Purpose", createInput("purpose")),
      createField("Template hash", createInput("template_hash")),
      createField(
        "Group by",
        createSelect("group_by", { "": "Nothing", ...Object.fromEntries(labels) }, groupField),
      ),
      button("Filter"),
    ),
  );
}

function createEmptyInbox(filters) {
  if (Object.values(filters).some(Boolean))
    return createNoMatchState(
      "Other contracts may be waiting. ",
      a({ href: "#/inbox" }, "Show the whole inbox"),
    );
  return createEmptyState(
    "Nothing to review",
    "A proposal appears here when no rule of the policy decides it.",
  );
}

/** Return the error of an invalid filter as a notice, so that the page keeps its form. */
function createFilterError(error) {
  if (error.code !== "invalid_request") throw error;
  return [createErrorNotice(error, "The filters are not valid")];
}

async function createGroupTable(filters, field, signal) {
  const query = { ...filters, group_by: field, limit: 1000 };
  const createLink = ({ values: { [field]: value } }) =>
    a(
      { href: `#/inbox${encodeQuery({ ...filters, [GROUP_FILTERS[field]]: value })}` },
      field === "template" ? value.slice(0, 12) : value,
    );
  const columns = [
    [formatLabel(field), createLink],
    ["Contracts", (group) => formatNumber(group.count), "number"],
    ["Oldest", (group) => formatTitle(group.title), "wide"],
    ["Received", (group) => createTime(group.received_at)],
  ];
  const groups = await callApi("GET", "pending-groups", { query, signal });
  return groups.length ? createLocalPagedTable(columns, groups) : createEmptyInbox(filters);
}

export async function renderPage({ query: { requester, purpose, template_hash, group_by }, signal }) {
  const filters = {
    requester: requester?.trim(),
    purpose: purpose?.trim(),
    template_hash: template_hash?.trim(),
  };
  const form = createFilterForm(filters, group_by);
  const subject = `Contracts that wait for an officer of ${session.member}`;
  if (group_by) {
    const header = createPageHeader("Inbox", `${subject}, the largest group first.`);
    return [header, form, await createGroupTable(filters, group_by, signal).catch(createFilterError)];
  }
  const bulk = hasRole("officer") ? createBulkDecision(() => view.refresh?.()) : null;
  const [view, pager] = await createPagedTable({
    path: "pending",
    query: filters,
    columns: [
      ...(bulk ? [bulk.column] : []),
      ...CONTRACT_COLUMNS,
      ["Approved so far", (info) => info.decided_by.join(", ")],
      ["Expires", (info) => createTime(info.contract.expires_at)],
    ],
    emptyState: createEmptyInbox(filters),
    getDelaySeconds: (items) => (items.length ? 10 : 2),
    onLoad: bulk?.updateSelection,
    signal,
  }).catch(createFilterError);
  return [
    createPageHeader("Inbox", `${subject}, oldest first.`, bulk?.actions),
    form,
    bulk?.outcome,
    view,
    pager,
  ];
}
