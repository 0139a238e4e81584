import { path, request, session } from "../api.js";
import {
  createBadge,
  createButton,
  createCard,
  createChips,
  createContractLink,
  createError,
  createFields,
  createHeading,
  createPagedTable,
  poll,
} from "../components.js";
import { createElement as h, saveFile, setChildren } from "../dom.js";
import { formatCount, formatNumber, formatTime } from "../format.js";

const LIST_REFRESH_MILLISECONDS = 5000;
const STATUS_WAIT_SECONDS = 1;
const STATUS_DELAY_MILLISECONDS = 100;
const RESULT_PAGE_SIZE = 100;

export async function renderRuns({ signal }) {
  const columns = {
    Run: (run) => h("a", { href: path`#/runs/${run.run_id}` }, run.title || run.run_id),
    Requester: (run) => run.requester,
    Submitted: (run) => formatTime(run.submitted_at),
    State: (run) => createBadge(run.state),
    "Waiting for": (run) => run.waiting_for.join(", "),
  };
  const table = await createPagedTable("/runs", {
    columns,
    emptyText: "No analysis has been submitted yet.",
    refreshMilliseconds: LIST_REFRESH_MILLISECONDS,
    signal,
  });
  return [createHeading("Runs", "Newest first."), createCard(null, table)];
}

export async function renderRun({ id, signal }) {
  const [page, pollOutput, cancelOutput] = [h("div"), h("div"), h("div")];
  const cancel = () => request("POST", path`/runs/${id}/cancel`);
  let shownText = "";

  /** Show the current status, and return whether it is final. */
  async function showStatus(waitSeconds) {
    const run = await request("GET", path`/runs/${id}`, {
      query: { wait_seconds: waitSeconds },
      signal,
    });
    const isFinished = ["ready", "refused"].includes(run.state);
    if (JSON.stringify(run) === shownText) return isFinished;
    shownText = JSON.stringify(run);
    setChildren(
      page,
      createHeading(
        [run.title || "Untitled run", createBadge(run.state)],
        `Submitted by ${run.requester}`,
        !isFinished && createButton("button.danger", "Cancel run", cancelOutput, cancel),
      ),
      pollOutput,
      cancelOutput,
      run.state === "refused" && createError({ message: run.message, info: run }),
      run.state === "ready" && session.hasRole("analyst") && createResultCard(id, signal),
      h(
        "div.split",
        createCard("Timeline", createTimeline(run)),
        createCard("Details", createDetails(run)),
      ),
    );
    return isFinished;
  }

  if (!(await showStatus(0))) {
    poll(signal, STATUS_DELAY_MILLISECONDS, pollOutput, () => showStatus(STATUS_WAIT_SECONDS));
  }
  return page;
}

function createDetails(run) {
  return createFields({
    "Run id": h("code", run.run_id),
    Contract: createContractLink(run.contract_id),
    Escrow: run.escrow,
    "Reused steps": run.reused_intermediates.length > 0 && createChips(run.reused_intermediates),
  });
}

function createTimeline(run) {
  const describeEvent = ({ name, member }) =>
    ({
      submitted: "Submitted",
      approved: `Approved by ${member}`,
      executing: `Started at the escrow ${member}`,
      ready: "Result ready",
      refused: member ? `Refused by ${member}` : "Refused",
    })[name];
  const waitingText = run.state === "pending_approval" ? "Waiting for approval by" : "Waiting for";
  return h(
    "ol.timeline",
    run.events.map((event) =>
      h(
        event.name === "refused" ? "li.failed" : "li",
        describeEvent(event),
        h("small.muted", formatTime(event.time)),
      ),
    ),
    run.waiting_for.map((member) => h("li.waiting", `${waitingText} ${member}`)),
    run.state === "running" && !run.waiting_for.length && h("li.waiting", "Computing"),
  );
}

function createResultCard(runId, signal) {
  const output = h("div");
  // Each action is a delivery of its own, so none of them can bypass a revocation.
  const createFetchButton = (selector, label, handleResult) =>
    createButton(selector, label, output, async () => {
      const results = await import("../results.js");
      await handleResult(await results.fetchResult(runId, signal), results);
    });
  return createCard(
    "Result",
    h(
      "div.actions",
      createFetchButton("button.primary", "Show result", async (chunks, { decodeResult }) =>
        showResultPage(output, await decodeResult(chunks), 0),
      ),
      createFetchButton("button", "Download CSV", async (chunks, { decodeResult, encodeCsv }) =>
        saveFile(`${runId}.csv`, encodeCsv(await decodeResult(chunks)), "text/csv"),
      ),
      createFetchButton("button", "Download Arrow", (chunks) =>
        saveFile(`${runId}.arrows`, chunks, "application/vnd.apache.arrow.stream"),
      ),
      h("small.muted", "Every approver permits and logs each delivery."),
    ),
    output,
  );
}

function showResultPage(output, result, start) {
  const { rowCount, columns } = result;
  const end = Math.min(start + RESULT_PAGE_SIZE, rowCount);
  const createCell = (tag, column, content) => h(column.isNumber ? `${tag}.number` : tag, content);
  const rows = Array.from({ length: end - start }, (_, offset) =>
    h(
      "tr",
      columns.map((column) =>
        createCell("td", column, column.getText(start + offset) ?? h("em.muted", "NULL")),
      ),
    ),
  );
  const createPageButton = (label, target) =>
    h("button", { onclick: () => showResultPage(output, result, target) }, label);
  const range =
    end - start < rowCount ? `${formatNumber(start + 1)} to ${formatNumber(end)} of ` : "";
  setChildren(
    output,
    h(
      "div.scroll.result",
      h(
        "table",
        h(
          "thead",
          h(
            "tr",
            columns.map((column) => createCell("th", column, column.name)),
          ),
        ),
        h("tbody", rows),
      ),
    ),
    h(
      "div.actions",
      h("span.muted", range + formatCount(rowCount, "row")),
      start > 0 && createPageButton("Previous page", start - RESULT_PAGE_SIZE),
      end < rowCount && createPageButton("Next page", end),
    ),
  );
}
