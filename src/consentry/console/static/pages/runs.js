import { createField, createForm } from "../components/forms.js";
import { createEmptyState } from "../components/notices.js";
import { createPagedTable } from "../components/tables.js";
import {
  applyFetchRefusal,
  createPageHeader,
  createRunBadge,
  createSubtext,
  createTime,
  isUnconfirmed,
} from "../components/widgets.js";
import { tags } from "../core/dom.js";
import {
  formatLabel,
  formatNames,
  formatTitle,
  formatUnconfirmedMembers,
  formatWait,
  formatWindow,
} from "../core/format.js";
import { encodePath, encodeQuery } from "../core/http.js";
import { openRoute } from "../core/router.js";
import { hasRole, session } from "../core/session.js";

const { a, button, div, input } = tags;

function describeState(run) {
  if (run.reason === "expired") return null;
  if (run.reason) return `${formatLabel(run.reason)}${run.member ? ` at ${run.member}` : ""}`;
  if (isUnconfirmed(run)) return `Not confirmed by ${formatUnconfirmedMembers(run)}`;
  const waits = run.waiting_for.map((member) => formatWait(member, run.wait_reasons[member]));
  if (waits.length) return `Waiting for ${formatNames(waits)}`;
  return run.escrow && `Computed at ${run.escrow}`;
}

const createStateCell = (run) => [createRunBadge(run), createSubtext(describeState(run))];

const COLUMNS = [
  [
    "Run",
    (run) => [
      a({ href: encodePath`#/runs/${run.run_id}` }, formatTitle(run.title)),
      createSubtext(formatWindow(run) ?? run.run_id),
    ],
    "wide",
  ],
  ["State", (run) => createStateCell(applyFetchRefusal(run))],
  ["Requester", (run) => run.requester],
  ["Submitted", (run) => createTime(run.submitted_at)],
];

export async function renderPage({ query: { search }, signal }) {
  const subject = hasRole("officer", "auditor")
    ? `The runs of all analysts of ${session.member}`
    : "Your runs and those that name you as a recipient";
  return [
    createPageHeader(
      "Runs",
      `${subject}, newest first.`,
      hasRole("analyst") && a({ class: "button primary", href: "#/analysis" }, "New analysis"),
    ),
    createForm(
      (values) => openRoute(`#/runs${encodeQuery(values)}`),
      div(
        { class: "filters" },
        createField("Title or id", input({ name: "search", value: search, maxlength: 256 })),
        button("Search"),
      ),
    ),
    await createPagedTable({
      path: "runs",
      query: { search },
      columns: COLUMNS,
      emptyState: createEmptyState(
        "No runs",
        search
          ? "No title, case reference or id contains this text."
          : "A run starts when an analyst submits a contract.",
      ),
      // A search can scan for seconds, so a slow list is reloaded less often.
      getDelaySeconds: (_, loadSeconds) => Math.min(30, 3 + 4 * loadSeconds),
      signal,
    }),
  ];
}
