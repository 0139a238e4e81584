// The result of a run: a paged, sortable table, and downloads.

import { saveFile, setChildren, tags } from "../core/dom.js";
import { formatBytes, formatCount } from "../core/format.js";
import { encodePath } from "../core/http.js";
import { callApi, getToken } from "../core/session.js";
import { ResultWorker } from "../results/worker-client.js";
import { createActionButton } from "./forms.js";
import { createEmptyState, createErrorNotice, createNotice, createSpinner } from "./notices.js";
import { createPager, createTableFrame } from "./tables.js";

const { button, div, h2, p, section, span, td, th, tr } = tags;

const CELLS_PER_PAGE_MAX = 5000;
const ROWS_PER_PAGE_MAX = 100;

/** Each download is a new delivery with fresh permits, so a revocation stops it. */
function createDownloadButton(runId, label, extension, getSorting, onRefusal, signal) {
  return createActionButton(label, async () => {
    const worker = new ResultWorker();
    try {
      saveFile(
        await worker.call("createFile", getToken(), runId, extension, getSorting()),
        `${runId}.${extension}`,
      );
    } catch (error) {
      if (error.code !== "refused" || signal.aborted) throw error; // The page may have been left.
      onRefusal(error);
    } finally {
      worker.terminate();
    }
  });
}

async function createResultTable(worker, { columns, rowCount, isComplete }, onSort) {
  const pageSize = Math.min(ROWS_PER_PAGE_MAX, Math.ceil(CELLS_PER_PAGE_MAX / columns.length));
  const getCellClass = (index) => (columns[index].isNumeric ? "number" : null);
  const headings = columns.map((column, index) =>
    th(
      { scope: "col", class: getCellClass(index) },
      // Sorting only the first rows would misrepresent the extremes of the result.
      isComplete && column.isSortable
        ? button({ class: "sort", onclick: () => sortRows(index) }, column.name)
        : column.name,
    ),
  );
  const frame = createTableFrame(headings, []);
  frame.classList.add("result");
  const pager = createPager((step) => showRows(offset + step * pageSize));
  let offset = 0;

  async function showRows(newOffset) {
    if (newOffset < 0 || newOffset >= rowCount) return;
    offset = newOffset;
    const rows = await worker.call("getRows", newOffset, pageSize);
    const createCell = (text, index) =>
      td({ class: getCellClass(index) }, text ?? span({ class: "null" }, "NULL"));
    setChildren(
      frame.querySelector("tbody"),
      rows.map((row) => tr(row.map(createCell))),
    );
    pager.update(newOffset, rows.length, newOffset + pageSize < rowCount, rowCount);
    frame.scrollTop = 0;
  }

  async function sortRows(index) {
    const order = headings[index].ariaSort === "ascending" ? "descending" : "ascending";
    for (const heading of headings) heading.ariaSort = heading === headings[index] ? order : null;
    const sorting = [index, order === "descending"];
    onSort(sorting);
    await worker.call("sortRows", ...sorting);
    await showRows(0);
  }

  await showRows(0);
  return [frame, pager];
}

/** A member that only receives the result has no copy of the contract. */
async function describeEmptyResult(contractId, signal) {
  const request = callApi("GET", encodePath`contracts/${contractId}`, { signal });
  const { contract } = await request.catch(() => ({}));
  const causes = [
    (!contract || contract.deliver) && "delivered to other recipients",
    (!contract || contract.computation.group_guard?.omits_small_groups) && "omitted as small groups",
  ].filter(Boolean);
  if (causes.length === 0) return "The computation returned an empty table.";
  return `You receive no rows. Matching rows may have been ${causes.join(", or ")}.`;
}

/** `onRefusal(error)` is called once a delivery is refused. */
export function createResultCard({ run_id: runId, contract_id: contractId }, signal, onRefusal) {
  let sorting = null;
  const size = span({ class: "muted" });
  const content = div({ class: "stack" });
  const downloads = div(
    { class: "row" },
    createDownloadButton(runId, "Download CSV", "csv", () => sorting, onRefusal, signal),
    createDownloadButton(runId, "Download Arrow", "arrows", () => null, onRefusal, signal),
  );
  const worker = new ResultWorker();
  signal.addEventListener("abort", () => worker.terminate());

  async function loadResult() {
    setChildren(content, createSpinner("Obtaining permits and receiving the result"));
    try {
      const preview = await worker.call("loadPreview", getToken(), runId);
      const rows = formatCount(preview.rowCount, "row");
      setChildren(
        size,
        preview.isComplete ? `${rows}, ${formatBytes(preview.byteCount)}` : `First ${rows}`,
      );
      setChildren(
        content,
        !preview.isComplete &&
          createNotice(
            "warning",
            "This is only the start of the result.",
            "A download contains all rows.",
          ),
        preview.rowCount
          ? await createResultTable(worker, preview, (value) => (sorting = value))
          : createEmptyState("No rows", await describeEmptyResult(contractId, signal)),
        p(
          { class: "subtext" },
          "Each view and download needs fresh permits from every approver, and is audited.",
        ),
      );
    } catch (error) {
      if (error.code === "refused") return onRefusal(error);
      const retry = error.isRetryable && div(button({ onclick: loadResult }, "Try again"));
      setChildren(content, createErrorNotice(error, "The result could not be shown"), retry);
    }
  }

  loadResult();
  return section(
    { class: "card stack" },
    div({ class: "row spread" }, div({ class: "row" }, h2("Result"), size), downloads),
    content,
  );
}
