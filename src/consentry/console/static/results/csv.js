// Converts a result to CSV in which text from other members cannot be a spreadsheet formula.

import { iterateMessages } from "./messages.js";
import { decodeTable, formatValue, isFixedFormat } from "./values.js";

const FORMULA_PATTERN = /^([\t\r\n]| *[=+\-@])/; // The same rule as model/text.py
const BYTE_ORDER_MARK = "\ufeff"; // Without it, Excel reads the file in a legacy code page

function quoteText(text) {
  const prefix = FORMULA_PATTERN.test(text) ? "'" : "";
  return `"${prefix}${text.includes('"') ? text.replaceAll('"', '""') : text}"`;
}

function encodeRows(table, rowOrder) {
  const columns = table.children.map((column) => {
    const isQuoted = !isFixedFormat(column.type);
    const values = column.toArray();
    return (index) => {
      const text = formatValue(values[index], column.type);
      return text !== null && isQuoted ? quoteText(text) : (text ?? "");
    };
  });
  return Array.from({ length: table.numRows }, (_, index) => {
    const line = columns.map((formatCell) => formatCell(rowOrder?.[index] ?? index)).join(",");
    return `${line || '""'}\r\n`; // Readers skip an empty line
  }).join("");
}

/** Only one batch is in the worker's memory at a time; the browser stores the finished parts. */
export async function createCsvBlob(stream) {
  const contextMessages = []; // The schema and the dictionaries
  const parts = [];
  for await (const { bytes, isRecordBatch } of iterateMessages(stream)) {
    if (isRecordBatch) parts.push(new Blob([encodeRows(decodeTable([...contextMessages, bytes]))]));
    else contextMessages.push(bytes);
  }
  return addHeader(decodeTable(contextMessages), parts);
}

export function createSortedCsvBlob(table, rowOrder) {
  return addHeader(table, [encodeRows(table, rowOrder)]);
}

function addHeader(table, parts) {
  const header = table.names.map(quoteText).join(",");
  return new Blob([BYTE_ORDER_MARK, header, "\r\n", ...parts], { type: "text/csv" });
}
