// Fetches a result through the gated delivery, and converts its Arrow values to exact text.

import { createId, openResponse, path, request } from "./api.js";
import "./vendor/flechette-2.8.1.min.js";

const { tableFromIPC, Type } = globalThis.fl;

const RESULT_BYTES_MAX = 200_000_000;
// As in consentry.model.text: a spreadsheet evaluates a cell that matches this.
const FORMULA_PATTERN = /^([\t\r\n]| *[=+\-@])/;
const NUMBER_TYPES = [Type.Int, Type.Float, Type.Decimal];
const CSV_ROWS_PER_CHUNK = 10_000;

/** Return the chunks of one delivery. Every call needs new permits from all approvers. */
export async function fetchResult(runId, signal) {
  const fetchId = createId();
  const controller = new AbortController();
  try {
    const response = await openResponse("GET", path`/runs/${runId}/result`, {
      query: { fetch_id: fetchId },
      signal: AbortSignal.any([signal, controller.signal]),
    });
    return await readChunks(response.body.getReader());
  } finally {
    // The receipt states that nothing more can arrive, so the transfer must end first. If the
    // receipt is lost, a revocation resets the connection instead.
    controller.abort();
    request("POST", path`/fetches/${fetchId}/receipt`).catch(() => {});
  }
}

async function readChunks(reader) {
  const chunks = [];
  for (let byteCount = 0; byteCount <= RESULT_BYTES_MAX; byteCount += chunks.at(-1).length) {
    const { done, value } = await reader.read().catch((error) => {
      if (error.name === "AbortError") throw error;
      throw new Error("The delivery was interrupted, and nothing was kept. Try again.");
    });
    if (done) return chunks;
    chunks.push(value);
  }
  throw new Error(
    `The result exceeds the console's limit of ${RESULT_BYTES_MAX / 1e6} MB. ` +
      "Use `consentry fetch RUN --output result.parquet`.",
  );
}

/** Return the row count and, for each column, `getText(rowIndex)`, which is null for NULL. */
export async function decodeResult(chunks) {
  const options = { useBigInt: true, useBigIntTimestamp: true, useDecimalInt: true };
  const table = tableFromIPC(await new Blob(chunks).arrayBuffer(), options);
  const columns = table.schema.fields.map(({ name, type }, index) => ({
    name,
    isNumber: NUMBER_TYPES.includes(type.typeId),
    getText: (rowIndex) => formatValue(table.getChildAt(index).at(rowIndex), type),
  }));
  return { rowCount: table.numRows, columns };
}

export function encodeCsv({ rowCount, columns }) {
  const encodeCell = (text, isNumber) => {
    if (text === null || isNumber) return text ?? "";
    return `"${text.replace(FORMULA_PATTERN, "'$1").replaceAll('"', '""')}"`;
  };
  // Spreadsheets need the byte-order mark to read UTF-8.
  const chunks = [`\ufeff${columns.map(({ name }) => encodeCell(name)).join(",")}\r\n`];
  for (let start = 0; start < rowCount; start += CSV_ROWS_PER_CHUNK) {
    const lines = [];
    for (let index = start; index < Math.min(start + CSV_ROWS_PER_CHUNK, rowCount); index++) {
      lines.push(
        columns.map(({ getText, isNumber }) => encodeCell(getText(index), isNumber)).join(","),
      );
    }
    chunks.push(new Blob([lines.join("\r\n"), "\r\n"]));
  }
  return chunks;
}

function formatValue(value, type) {
  if (value == null) return null;
  switch (type.typeId) {
    case Type.Dictionary:
      return formatValue(value, type.dictionary);
    case Type.Decimal:
      return formatDecimal(BigInt(value), type.scale);
    case Type.Date:
      return formatInstant(value).split(" ")[0];
    case Type.Timestamp:
      return formatTimestamp(value, type.unit) + (type.timezone ? "Z" : "");
    case Type.Time:
      return formatTimestamp(BigInt(value), type.unit).replace("1970-01-01 ", "");
    case Type.Interval:
      return `${value[0]} months ${value[1]} days ${value[2] / 1e9} seconds`;
    case Type.Binary:
    case Type.LargeBinary:
    case Type.FixedSizeBinary:
      return Array.from(value, (byte) => byte.toString(16).padStart(2, "0")).join("");
    case Type.List:
    case Type.LargeList:
    case Type.FixedSizeList:
      return `[${Array.from(value, (item) => formatNested(item, type.children[0].type)).join(", ")}]`;
    case Type.Struct:
      return formatEntries(
        type.children.map((field) => [
          JSON.stringify(field.name),
          formatNested(value[field.name], field.type),
        ]),
      );
    case Type.Map: {
      const fields = type.children[0].type.children;
      return formatEntries(
        value.map((entry) => entry.map((item, i) => formatNested(item, fields[i].type))),
      );
    }
    default:
      return String(value);
  }
}

function formatNested(value, type) {
  return typeof value === "string" ? JSON.stringify(value) : (formatValue(value, type) ?? "null");
}

function formatEntries(entries) {
  return `{${entries.map((entry) => entry.join(": ")).join(", ")}}`;
}

function formatDecimal(unscaled, scale) {
  const digits = String(unscaled < 0n ? -unscaled : unscaled).padStart(scale + 1, "0");
  const number = scale ? `${digits.slice(0, -scale)}.${digits.slice(-scale)}` : digits;
  return unscaled < 0n ? `-${number}` : number;
}

/** `unit` is Arrow's: 0 for seconds, up to 3 for nanoseconds. */
function formatTimestamp(ticks, unit) {
  const ticksPerSecond = 1000n ** BigInt(unit);
  const fraction = ((ticks % ticksPerSecond) + ticksPerSecond) % ticksPerSecond;
  const seconds = formatInstant(Number((ticks - fraction) / ticksPerSecond) * 1000);
  if (!fraction || seconds.endsWith("infinity")) return seconds;
  return `${seconds}.${String(fraction).padStart(3 * unit, "0")}`;
}

function formatInstant(milliseconds) {
  const date = new Date(milliseconds);
  // DuckDB exports infinity as the largest value of the type, which `Date` cannot represent.
  if (Number.isNaN(date.getTime())) return milliseconds < 0 ? "-infinity" : "infinity";
  return date.toISOString().slice(0, -5).replace("T", " ");
}
