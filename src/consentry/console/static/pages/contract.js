import { createCodeBlock } from "../components/code.js";
import { createDecisionCard } from "../components/decision.js";
import { createFlowDiagram } from "../components/flow-diagram.js";
import { createField, openFormDialog } from "../components/forms.js";
import { createNotice } from "../components/notices.js";
import { createOwnFlows } from "../components/own-flows.js";
import {
  createBulletList,
  createCard,
  createFields,
  createPageHeader,
  createSubtext,
  createTime,
} from "../components/widgets.js";
import { tags } from "../core/dom.js";
import { formatTime, formatTitle } from "../core/format.js";
import { createRandomId, encodePath } from "../core/http.js";
import { openRoute } from "../core/router.js";
import { callApi, hasRole, session } from "../core/session.js";

const { button, code, div, h3, input } = tags;

const RESULT_QUERY = "sql";

function createComputationCard({ computation, function: pythonFunction }) {
  return createCard(
    "Computation",
    computation.queries.map(([name, sql]) => [
      h3(name === RESULT_QUERY ? "SQL" : `Input ${name}`),
      createCodeBlock(sql, "sql"),
    ]),
    pythonFunction && [
      h3("Python function ", code(pythonFunction.name)),
      createNotice(
        "warning",
        "This code runs at the escrow and can return anything that it reads.",
      ),
      createCodeBlock(pythonFunction.source, "python"),
    ],
  );
}

function createDetailsCard(info) {
  const { contract } = info;
  return createCard(
    "Details",
    createFields({
      Purpose: info.purpose,
      Case: contract.case_reference,
      "Legal basis": contract.legal_basis,
      Received: formatTime(info.received_at),
      Expires: [formatTime(contract.expires_at), createSubtext(createTime(contract.expires_at))],
      Id: code(info.contract_id),
      Template: code(info.template_hash),
      Function: info.function_hash && code(info.function_hash),
    }),
  );
}

/** The values stay YAML text, because JavaScript would change the numbers in them. */
function createStartButton({ contract_id, contract }) {
  const names = Object.keys(contract.standing?.run_parameters ?? {});
  if (!names.length || contract.requester !== session.member || !hasRole("analyst")) return null;
  function openStartDialog() {
    const query = { idempotency_key: createRandomId() };
    openFormDialog({
      title: "Start a run",
      content: names.map((name) =>
        createField(name, input({ name }), "A YAML value. Leave it empty for the default."),
      ),
      submitLabel: "Start the run",
      submit: async (values) => {
        const chosen = Object.entries(values).filter(([, text]) => text.trim());
        const body = ["parameters:", ...chosen.map(([name, text]) => `  ${name}: ${text}`)].join("\n");
        const run = await callApi("POST", encodePath`contracts/${contract_id}/runs`, { query, body });
        openRoute(encodePath`#/runs/${run.run_id}`);
      },
    });
  }
  return button({ onclick: openStartDialog }, "Start a run…");
}

export async function renderPage({ id, signal }) {
  const [info, ownTables, policyInfo] = await Promise.all([
    callApi("GET", encodePath`contracts/${id}`, { signal }),
    callApi("GET", "tables", { signal }),
    hasRole("officer") ? callApi("GET", "policy", { signal }) : null,
  ]);
  const { contract } = info;
  const resultColumns = contract.function
    ? []
    : contract.plan.queries.find((query) => query.name === RESULT_QUERY).columns;
  return [
    createPageHeader(formatTitle(info.title), `Proposed by ${info.requester} for ${info.purpose}`,
      createStartButton(info)),
    div(
      { class: "with-sidebar" },
      div(
        { class: "stack" },
        createCard(
          "Data flow",
          createFlowDiagram({ ...contract, flows: info.flows, resultColumns }),
        ),
        createCard(`What leaves ${session.member}`, createOwnFlows(info, ownTables)),
        createCard("Who sees the result, and what is kept", createBulletList(info.summary)),
        createComputationCard(contract),
      ),
      div(
        { class: "stack sticky" },
        await createDecisionCard(info, policyInfo?.policy, signal),
        createDetailsCard(info),
      ),
    ),
  ];
}
