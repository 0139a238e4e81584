import { createCodeBlock } from "../components/code.js";
import { hasUnsentDraft, importDraft, loadDraft } from "../components/draft.js";
import { createActionButton, openFormDialog } from "../components/forms.js";
import { createErrorNotice, createNotice } from "../components/notices.js";
import { createResultCard } from "../components/result.js";
import { createTimeline } from "../components/timeline.js";
import {
  applyFetchRefusal,
  createPageHeader,
  createRunBadge,
  getRunState,
  isUnconfirmed,
} from "../components/widgets.js";
import { setChildren, tags } from "../core/dom.js";
import { formatTitle, formatUnconfirmedMembers, formatWindow } from "../core/format.js";
import { encodePath, sendRequest, watchNode } from "../core/http.js";
import { createLiveView } from "../core/polling.js";
import { openRoute, reloadRoute } from "../core/router.js";
import { callApi, getQualifiedName, getToken, hasRole, session } from "../core/session.js";

const { a, button, div, p, span } = tags;

const REFUSAL_POLL_SECONDS = 15;

const isFinished = (run) => run.state === "ready" || run.state === "refused";

function describeCancellation(run) {
  if (formatWindow(run))
    return p(
      "Only this run ends, without a result. Its schedule continues if it has further windows. ",
      a({ href: "#/schedules" }, "Stop the schedule under Schedules"),
      ".",
    );
  return run.child_contract_id
    ? p("Only this run ends, without a result. Its standing contract can start further runs.")
    : p("It ends without a result. The contract can be submitted again.");
}

function openCancellationDialog(shownRun) {
  openFormDialog({
    title: "Cancel this run?",
    content: describeCancellation(shownRun),
    submitLabel: "Cancel the run",
    submitClass: "destructive",
    submit: async () => {
      const run = await callApi("POST", encodePath`runs/${shownRun.run_id}/cancel`);
      if (run.reason !== "cancelled")
        throw new Error(`The run was not cancelled: it had already ended as ${getRunState(run)}.`);
      reloadRoute();
    },
  });
}

/** The document stays text, because JavaScript would change the numbers in it. */
async function openCopy(contractId) {
  const request = sendRequest(getToken(), "GET", encodePath`contracts/${contractId}/draft`);
  await watchNode(request.then((response) => response.text()).then(importDraft));
  openRoute("#/analysis");
}

async function confirmCopy(contractId) {
  if (!hasUnsentDraft()) return openCopy(contractId);
  const { sql, terms } = loadDraft();
  openFormDialog({
    title: "Replace your unsent draft?",
    content: [
      p("The editor holds a draft that you have not submitted. The copy would replace it."),
      div({ class: "scroll-box" }, createCodeBlock(sql || terms, sql ? "sql" : "yaml")),
    ],
    submitLabel: "Replace the draft",
    submitClass: "destructive",
    submit: () => openCopy(contractId),
  });
}

function createUnconfirmedNotice(run) {
  return createNotice(
    "warning",
    "It is unknown whether this result can still be fetched.",
    p(`Not confirmed by ${formatUnconfirmedMembers(run)}.`),
  );
}

/** The caller updates `badge` and `notice`, since they change while a result stays on the screen. */
function renderRun(run, { badge, notice }, signal) {
  const windowText = formatWindow(run);
  const copiedId = run.child_contract_id ?? run.contract_id;
  const canCancel =
    !isFinished(run) && (run.requester === getQualifiedName() || hasRole("officer"));
  // Replaces the rows on the screen too.
  function showRefusal({ reason, member, message }) {
    if (reason === "not_recipient")
      return resultCard.replaceWith(createErrorNotice({ reason, message }));
    const refusedRun = { ...run, state: "refused", reason, member, message };
    setChildren(element, renderRun(refusedRun, { badge: createRunBadge(refusedRun) }, signal));
  }
  const resultCard =
    run.state === "ready" &&
    hasRole("analyst") &&
    createResultCard(run, signal, showRefusal);
  const element = div(
    { class: "stack" },
    createPageHeader(
      formatTitle(run.title),
      [badge, ` Run ${run.run_id} by ${run.requester}`, windowText && `. ${windowText}`],
      // A member that only receives the result has no copy of the contract.
      run.requester.startsWith(`${session.member}/`) && [
        a({ class: "button", href: encodePath`#/contracts/${run.contract_id}` }, "View contract"),
        hasRole("analyst") && createActionButton("Run again…", () => confirmCopy(copiedId)),
      ],
      canCancel &&
        button(
          { class: "caution", onclick: () => openCancellationDialog(run) },
          "Cancel run…",
        ),
    ),
    div({ class: "card" }, createTimeline(run)),
    run.state === "refused" && createErrorNotice(run),
    notice,
    resultCard,
  );
  return element;
}

export function renderPage({ id, signal }) {
  let waitSeconds = null; // Without a wait, the status reflects a later revocation or expiry
  let shownRun;
  const [badge, notice] = [span(), div()];
  async function loadRun() {
    const run = await callApi("GET", encodePath`runs/${id}`, {
      query: { wait_seconds: waitSeconds },
      signal,
    });
    // The node answers at once when the run finishes; other progress is polled.
    waitSeconds = isFinished(run) ? null : 1;
    const currentRun = applyFetchRefusal(run);
    setChildren(badge, createRunBadge(currentRun));
    setChildren(notice, isUnconfirmed(currentRun) && createUnconfirmedNotice(run));
    notice.hidden = !notice.hasChildNodes();
    // Rendering a ready run again would fetch its result again.
    if (shownRun?.state !== "ready" || run.fetch_refusal) shownRun = run;
    return shownRun;
  }
  function getDelaySeconds(run) {
    const { state } = applyFetchRefusal(run);
    if (state === "refused") return null;
    return state === "ready" ? REFUSAL_POLL_SECONDS : 0.05;
  }
  return createLiveView({
    load: loadRun,
    render: (run) => renderRun(applyFetchRefusal(run), { badge, notice }, signal),
    getDelaySeconds,
    signal,
  });
}
