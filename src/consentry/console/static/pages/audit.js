import { createActionButton, createField, createForm, createSelect } from "../components/forms.js";
import { createEmptyState, createErrorNotice, createNoMatchState } from "../components/notices.js";
import { createPagedTable } from "../components/tables.js";
import {
  createBadge,
  createContractLink,
  createFields,
  createPageHeader,
  createSubtext,
} from "../components/widgets.js";
import { saveFile, tags } from "../core/dom.js";
import { formatBytes, formatLabel, formatNames, formatTime, parsePeriod } from "../core/format.js";
import { encodeQuery, sendRequest, throwTransferError } from "../core/http.js";
import { openRoute } from "../core/router.js";
import { getToken, hasRole, session } from "../core/session.js";

const { a, button, code, details, div, h2, input, p, span, summary } = tags;

const KINDS = [
  "release",
  "estimate",
  "precondition",
  "comparison",
  "target_size",
  "join_keys",
  "key_check",
  "delivery",
  "approval",
  "rejection",
  "endorsement",
  "void_endorsement",
  "permit",
  "permit_abandonment",
  "revocation",
  "revocation_acknowledgment",
  "reinstatement",
  "deletion",
  "policy",
  "policy_proposal",
  "table_load",
  "table_undo",
  "table_add_column",
  "table_delete",
  "table_drop",
  "eviction",
  "webhook_added",
  "webhook_removed",
  "token_created",
  "token_revoked",
  "roster_change",
  "upgrade_finalizing",
  "upgrade_finalized",
  "node_lost",
  "member_resized",
  "revocation_restored",
  "forced_recovery",
  "rollback_detected",
  "hold_confirmed",
  "hold_ended",
];

function describeRecord({ kind, table, columns = [], destination, user, details = {} }) {
  if (["release", "estimate", "target_size", "join_keys", "key_check"].includes(kind))
    return [`${table} → ${destination}`, createSubtext(code(columns.join(", ")))];
  if (kind === "precondition" || kind === "comparison") return `${table} → ${destination}`;
  if (kind === "delivery") return `Result → ${details.recipient}`;
  if (kind === "permit" && destination) return `Delivery of the result → ${details.recipient}`;
  if (details.is_reevaluation)
    return [
      `Automatic re-evaluation under policy ${details.policy_version}`,
      createSubtext(details.message),
    ];
  if (kind === "permit") return `For ${details.attempt_kind} at ${details.holder}`;
  const actor = user ?? (details.rule ? `rule ${details.rule}` : details.escrow);
  const scope = details.scope?.replace(/^contract .*/, "One contract"); // It has its own column
  const waiver = details.group_size_waiver && "Waived the minimum group size";
  const subject = scope ?? table ?? details.token_user ?? waiver ?? details.message;
  return [actor ? `By ${actor}` : "By the policy", subject && createSubtext(subject)];
}

function formatDetail(name, value) {
  if (name.endsWith("_at")) return formatTime(value);
  return typeof value === "string" ? value : JSON.stringify(value);
}

function createRecordDetails(record) {
  const fields = {
    run: record.run_id,
    attempt: record.attempt_id,
    ...record.details,
    parameters: record.contract?.parameters,
    ledger_key: record.key,
  };
  const entries = Object.entries(fields)
    .filter(([, value]) => value != null && value !== "")
    .map(([name, value]) => [formatLabel(name), code(formatDetail(name, value))]);
  return details(summary(span(describeRecord(record))), createFields(Object.fromEntries(entries)));
}

function describeSize(record) {
  if (!record.destination || record.kind === "permit") return null;
  if (record.byte_count == null) return "Not closed";
  return [
    formatBytes(record.byte_count),
    !record.details.is_complete && createSubtext("Incomplete"),
  ];
}

function describeContract({ contract_id, contract }) {
  if (!contract) return contract_id && createContractLink(contract_id);
  const parameters = Object.entries(contract.parameters).map(
    ([name, value]) => `$${name} = ${value.length > 80 ? `${value.slice(0, 80)}…` : value}`,
  );
  return [
    createContractLink(contract_id, contract.title),
    createSubtext(`Result for ${formatNames(contract.recipients)}`),
    parameters.length > 0 && createSubtext(code(formatNames(parameters))),
  ];
}

const COLUMNS = [
  ["Time", (record) => formatTime(record.time), "nowrap"],
  ["Kind", (record) => createBadge(record.kind)],
  ["Record", createRecordDetails, "half"],
  ["Contract", describeContract, "half"],
  ["Approved by", (record) => record.contract?.approved_by.join(", ")],
  ["Size", describeSize, "number"],
];

function createFilterForm(query) {
  const createInput = (name, type = "text") => input({ name, type, value: query[name] });
  const kindLabels = {
    "": "All kinds",
    ...Object.fromEntries(KINDS.map((kind) => [kind, formatLabel(kind)])),
  };
  return createForm(
    (values) => openRoute(`#/audit${encodeQuery(values)}`),
    div(
      { class: "filters" },
      createField("Kind", createSelect("kind", kindLabels, query.kind)),
      createField("Table", createInput("table")),
      createField("Destination", createInput("destination")),
      createField("Contract id", createInput("contract_id")),
      createField("From (UTC)", createInput("first_day", "date")),
      createField("Through (UTC)", createInput("last_day", "date")),
      button({ class: "primary" }, "Search"),
      a({ class: "button", href: "#/audit" }, "Clear"),
    ),
  );
}

/** The export has every record of the dates in `form`, since its hash chain allows no gaps. */
async function downloadExport(form) {
  const response = await sendRequest(getToken(), "GET", "audit/export", {
    query: parsePeriod(Object.fromEntries(new FormData(form))),
  });
  saveFile(await response.blob().catch(throwTransferError), `${session.member}-audit.ndjson`);
}

function createRecordTable(filters, signal) {
  return createPagedTable({
    path: "audit",
    query: { ...filters, order: "desc" },
    columns: COLUMNS,
    emptyState: Object.values(filters).some(Boolean)
      ? createNoMatchState("Check their spelling: a misspelled user or contract id matches nothing.")
      : createEmptyState("No records", "The audit log is empty."),
    signal,
  });
}

/** Only the member that sends a result records its delivery. An approver records a permit. */
async function createDeliveryTables(filters, signal) {
  const { member } = session;
  const note = `Another member's delivery of a result of ${member}'s data has only a permit here.`;
  const canSearchPermits = filters.destination && !filters.table;
  const [deliveries, permits] = await Promise.all([
    createRecordTable(filters, signal),
    canSearchPermits && createRecordTable({ ...filters, kind: "permit" }, signal),
  ]);
  const hint = " Enter a destination and no table to list those permits.";
  return [
    h2(`Permits of ${member} for deliveries`),
    p({ class: "muted" }, note, !canSearchPermits && hint),
    permits,
    h2(`Deliveries that ${member} sent`),
    deliveries,
  ];
}

export async function renderPage({ query, signal }) {
  const form = createFilterForm(query);
  const filters = {
    kind: query.kind,
    table: query.table?.trim(),
    destination: query.destination?.trim(),
    contract_id: query.contract_id?.trim(),
    ...parsePeriod(query),
  };
  const createTables = query.kind === "delivery" ? createDeliveryTables : createRecordTable;
  return [
    createPageHeader(
      "Audit log",
      `Every release, decision and change at ${session.member}, newest first. An export has all records of the chosen dates.`,
      hasRole("auditor") &&
        createActionButton("Download signed export", () => downloadExport(form)),
    ),
    div({ class: "card" }, form),
    await createTables(filters, signal).catch((error) => createErrorNotice(error, "The search failed")),
  ];
}
