import { request, session } from "../api.js";
import {
  createBadge,
  createButton,
  createCard,
  createChips,
  createContractLink,
  createField,
  createForm,
  createHeading,
  createNotice,
  createSelect,
  createTable,
  poll,
} from "../components.js";
import { createElement as h, setChildren } from "../dom.js";
import { formatCount, formatTime } from "../format.js";

const SCOPE_KINDS = ["contract", "table", "purpose", "counterparty", "escrow", "rule"];
const LIST_REFRESH_MILLISECONDS = 2000;
const PROGRESS_WAIT_SECONDS = 1;

export async function renderRevocations({ query, signal }) {
  const [list, listOutput, actionOutput] = [h("div"), h("div"), h("div")];
  let shownText = "";

  async function refreshList() {
    const statuses = await request("GET", "/revocations", { signal });
    if (JSON.stringify(statuses) === shownText) return;
    shownText = JSON.stringify(statuses);
    setChildren(list, createRevocationTable(statuses, actionOutput, refreshList));
  }

  await refreshList();
  poll(signal, LIST_REFRESH_MILLISECONDS, listOutput, refreshList);
  return [
    createHeading(
      "Revocations",
      "Once a revocation is acknowledged, nothing that it covers is released or delivered.",
    ),
    session.hasRole("officer") && createRevocationCard(query, signal),
    createCard("Revoked scopes", listOutput, actionOutput, list),
  ];
}

function createRevocationTable(statuses, output, refresh) {
  const createReinstateButton = ({ scope: [kind, name], generation, state }) =>
    session.hasRole("officer") &&
    state === "acknowledged" &&
    kind !== "contract" &&
    createButton("button", "Reinstate", output, async () => {
      if (!confirm(`Allow new approvals for the ${kind} ${name}? Earlier approvals stay revoked.`))
        return;
      await request("POST", "/reinstatements", { body: { kind, name, generation } });
      await refresh();
    });
  const columns = {
    Scope: ({ scope: [kind, name] }) => [
      `${kind} `,
      kind === "contract" ? createContractLink(name) : h("code", name),
    ],
    State: (status) => createBadge(status.state),
    "Waiting for": (status) => status.waiting_for.join(", "),
    Officer: (status) => status.user,
    Reason: (status) => status.reason,
    Recorded: (status) => formatTime(status.recorded_at),
    "": createReinstateButton,
  };
  return createTable(columns, statuses, "Nothing has been revoked.");
}

function createRevocationCard(query, signal) {
  const output = h("div");
  const kindInput = createSelect("kind", SCOPE_KINDS);
  kindInput.value = SCOPE_KINDS.includes(query.kind) ? query.kind : SCOPE_KINDS[0];
  const nameInput = h("input.code", { name: "name", required: true, value: query.name ?? "" });
  const previewButton = h("button", "Preview");

  async function showPreview({ kind, name }) {
    const scope = { kind, name: name.trim() };
    const preview = await request("GET", "/revocations/preview", { query: scope, signal });
    setChildren(output, createPreview(scope, preview, output, signal));
  }

  const fields = h(
    "div.row",
    createField("Scope", kindInput),
    createField("Name or contract id", nameInput),
    previewButton,
  );
  const form = createForm(output, showPreview, fields);
  // The form has to be in the document before it can be submitted.
  if (query.name) setTimeout(() => form.requestSubmit(previewButton));
  return createCard("Revoke", form, output);
}

function createPreview(scope, preview, output, signal) {
  const omittedCount = preview.contract_count - preview.contracts.length;
  const revoke = ({ reason }) => followRevocation({ ...scope, reason }, output, signal);
  return h(
    "div.preview",
    h(
      "p",
      [`Revoking the ${scope.kind} `, h("code", scope.name), " stops "],
      h("strong", formatCount(preview.contract_count, "approved contract")),
      ` and ${formatCount(preview.open_permit_count, "execution or delivery permit")} in use. `,
      "Their results and saved intermediates can no longer be fetched or reused. This cannot be undone.",
    ),
    h(
      "ul",
      preview.contracts.map(([id, title]) => h("li", createContractLink(id, title))),
      omittedCount > 0 && h("li", `and ${formatCount(omittedCount, "other")}`),
    ),
    createForm(
      output,
      revoke,
      h(
        "div.row",
        createField("Reason", h("input", { name: "reason" })),
        h("button.danger", "Revoke now"),
      ),
    ),
  );
}

/** Repeat the request until it is acknowledged. Once recorded, it also continues without us. */
async function followRevocation(body, output, signal) {
  setChildren(output, createNotice("info", "Recording the revocation…"));
  while (!signal.aborted) {
    try {
      await request("POST", "/revocations", {
        body: { ...body, wait_seconds: PROGRESS_WAIT_SECONDS },
      });
      const text = `Nothing under the ${body.kind} ${body.name} is released or delivered any more.`;
      setChildren(output, createNotice("success", h("strong", "Acknowledged. "), text));
      return;
    } catch (error) {
      if (error.info?.code !== "revocation_pending") throw error;
      const { recorded, waiting_for: waitingFor = [] } = error.info;
      const state = recorded
        ? [
            h("strong", "Recorded, not acknowledged yet. "),
            "No new flow can start. Flows in progress are being stopped. ",
          ]
        : [h("strong", "Not recorded yet. "), "Keep this page open. "];
      setChildren(
        output,
        createNotice("warning", state, `Waiting for ${waitingFor.join(", ") || "the ledger"}.`),
      );
    }
  }
}

export async function renderHoldings({ signal }) {
  const holdings = await request("GET", "/holdings", { signal });
  const columns = {
    Escrow: (holding) => holding.escrow,
    Object: (holding) => [createBadge(holding.kind), " ", holding.label],
    "From our tables": (holding) => createChips(holding.tables),
    Contract: (holding) => createContractLink(holding.contract_id),
    "Kept until": (holding) => formatTime(holding.expires_at),
  };
  return [
    createHeading(
      "Escrow holdings",
      `Stored results and intermediates that derive from the data of ${session.member}.`,
    ),
    createCard(null, createTable(columns, holdings, "No escrow holds anything of our data.")),
  ];
}
