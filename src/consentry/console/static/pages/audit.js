import { openResponse, session } from "../api.js";
import {
  createBadge,
  createButton,
  createCard,
  createChips,
  createContractLink,
  createField,
  createForm,
  createHeading,
  createPagedTable,
  createSelect,
} from "../components.js";
import { createElement as h, saveFile } from "../dom.js";
import { formatBytes, formatTime } from "../format.js";

const DAY_SECONDS = 86400;
const AUDIT_KINDS = [
  "release",
  "delivery",
  "approval",
  "endorsement",
  "rejection",
  "permit",
  "revocation",
  "revocation_acknowledgment",
  "reinstatement",
  "deletion",
  "policy",
  "table_load",
  "table_drop",
];

const COLUMNS = {
  Time: (record) => h("time", formatTime(record.time)),
  Kind: (record) => createBadge(record.kind),
  Contract: (record) => record.contract_id && createContractLink(record.contract_id),
  Data: (record) => [record.table && h("div", record.table), createChips(record.columns ?? [])],
  Destination: (record) => record.destination,
  Size: (record) => formatBytes(record.byte_count),
  User: (record) => record.user,
  "": (record) => h("details", h("summary", "Record"), h("pre", JSON.stringify(record, null, 2))),
};

export async function renderAudit({ query, signal }) {
  const output = h("div");
  const { kind, contract_id: contractId, table, destination, since, until } = query;
  const records = await createPagedTable("/audit", {
    columns: COLUMNS,
    emptyText: "No record matches.",
    query: {
      kind,
      table,
      destination,
      contract_id: contractId,
      since: since && Date.parse(since) / 1000,
      until: until && Date.parse(until) / 1000 + DAY_SECONDS,
      order: "desc",
    },
    signal,
  });
  const exportTrail = async () => {
    const response = await openResponse("GET", "/audit/export", { signal });
    saveFile(`${session.member}-audit.jsonl`, [await response.blob()], "application/x-ndjson");
  };
  return [
    createHeading(
      "Audit log",
      `Each release is logged before its bytes leave ${session.member}.`,
      session.hasRole("auditor") &&
        createButton("button", "Export signed trail", output, exportTrail),
    ),
    createCard(null, createFilterForm(query, output), output, records),
  ];
}

function createFilterForm(query, output) {
  const kindInput = createSelect("kind", ["", ...AUDIT_KINDS]);
  kindInput.value = query.kind ?? "";
  const createInput = (name, type = "text") => h("input", { name, type, value: query[name] ?? "" });
  // The filters are part of the URL, so that a search can be bookmarked and passed on.
  const search = (values) => {
    const filters = Object.entries(values).map(([name, value]) => [name, value.trim()]);
    history.pushState(
      null,
      "",
      `#/audit?${new URLSearchParams(filters.filter(([, value]) => value))}`,
    );
    dispatchEvent(new Event("hashchange"));
  };
  return createForm(
    output,
    search,
    h(
      "div.row",
      createField("Kind", kindInput),
      createField("Contract id", createInput("contract_id")),
      createField("Table", createInput("table")),
      createField("Destination", createInput("destination")),
      createField("From (UTC)", createInput("since", "date")),
      createField("To (UTC)", createInput("until", "date")),
      h("button.primary", "Search"),
    ),
  );
}
