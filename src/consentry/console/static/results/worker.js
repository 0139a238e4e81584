// Receives, decodes, sorts and converts results off the page's thread.

import { throwTransferError } from "../core/http.js";
import { createCsvBlob, createSortedCsvBlob } from "./csv.js";
import { fetchResult } from "./delivery.js";
import { iterateMessages } from "./messages.js";
import { decodeTable, formatValue, isNumeric, isSortable } from "./values.js";

const PREVIEW_BYTES_MAX = 32_000_000;
const CELL_LENGTH_MAX = 1000;

let table;
let rowOrder = null; // Row indexes in display order; null is the order of the result

async function readPreview(response) {
  const messages = [];
  let byteCount = 0;
  for await (const { bytes } of iterateMessages(response.body)) {
    if (byteCount > PREVIEW_BYTES_MAX) return { messages, byteCount, isComplete: false };
    messages.push(bytes);
    byteCount += bytes.length;
  }
  return { messages, byteCount, isComplete: true };
}

async function loadPreview(token, runId) {
  const { messages, byteCount, isComplete } = await fetchResult(token, runId, readPreview);
  table = decodeTable(messages);
  const columns = table.schema.fields.map(({ name, type }) => ({
    name,
    isNumeric: isNumeric(type),
    isSortable: isSortable(type),
  }));
  return { columns, rowCount: table.numRows, byteCount, isComplete };
}

function formatCell(column, rowIndex) {
  const text = formatValue(column.at(rowIndex), column.type);
  return text?.length > CELL_LENGTH_MAX ? `${text.slice(0, CELL_LENGTH_MAX)}…` : text;
}

function getRows(offset, rowCountMax) {
  return Array.from({ length: Math.min(rowCountMax, table.numRows - offset) }, (_, index) =>
    table.children.map((column) =>
      formatCell(column, rowOrder?.[offset + index] ?? offset + index),
    ),
  );
}

/** NULL and NaN are last in both directions. */
function sortRows(columnIndex, isDescending) {
  let values = Array.from(table.getChildAt(columnIndex), (value) =>
    Number.isNaN(value) ? null : value,
  );
  // A BIGNUM arrives as text.
  const isIntegerText = (value) => typeof value === "string" && /^-?(0|[1-9]\d*)$/.test(value);
  if (values.every((value) => value === null || isIntegerText(value)))
    values = values.map((value) => value && BigInt(value));
  const direction = isDescending ? -1 : 1;
  rowOrder = Uint32Array.from(values.keys()).sort((firstIndex, secondIndex) => {
    const [first, second] = [values[firstIndex], values[secondIndex]];
    if (first === null || second === null) return (first === null) - (second === null);
    return direction * ((first > second) - (first < second));
  });
}

/** `sorting` holds the arguments of `sortRows`. Only a result that fits a preview has them. */
async function createFile(token, runId, extension, sorting) {
  if (extension === "csv" && sorting) {
    await loadPreview(token, runId);
    sortRows(...sorting);
    return createSortedCsvBlob(table, rowOrder);
  }
  return fetchResult(token, runId, (response) =>
    extension === "csv" ? createCsvBlob(response.body) : response.blob().catch(throwTransferError),
  );
}

const OPERATIONS = { loadPreview, getRows, sortRows, createFile };

self.postMessage("loaded");
self.onmessage = async ({ data, ports: [port] }) => {
  try {
    port.postMessage({ value: await OPERATIONS[data.operation](...data.args) });
  } catch ({ code, message, reason, member }) {
    port.postMessage({ error: { code, message, reason, member } });
  }
};
